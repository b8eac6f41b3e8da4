// Builds the page from nodes and text, never from markup, because answers and ids come from untrusted machines.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** Shows `message` in the element `id`, or hides that element if there is none. */
export function showMessage(id, message) {
  Object.assign(getElement(id), { textContent: message ?? "", hidden: !message });
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
