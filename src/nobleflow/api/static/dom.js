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

/** Makes the children of `parent` equal to `nodes`. Unchanged text keeps its node, and so the user's selection. */
export function updateChildren(parent, nodes) {
  for (const [index, node] of nodes.entries()) {
    const current = parent.childNodes[index];
    if (!current) parent.append(node);
    else if (current instanceof Text && node instanceof Text) updateText(current, node.data);
    else if (current.nodeName !== node.nodeName) current.replaceWith(node);
    else {
      updateAttributes(current, node);
      updateChildren(current, [...node.childNodes]);
    }
  }
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

function updateText(node, text) {
  const previousText = node.data;
  if (previousText === text) return;
  let index = 0;
  while (previousText[index] === text[index]) index += 1;
  node.replaceData(index, previousText.length - index, text.slice(index));
}

function updateAttributes(element, model) {
  for (const name of element.getAttributeNames()) if (!model.hasAttribute(name)) element.removeAttribute(name);
  for (const { name, value } of model.attributes) if (element.getAttribute(name) !== value) element.setAttribute(name, value);
}

/** Shows `message` in the element `id`, or hides that element if there is none. */
export function showMessage(id, message) {
  updateChildren(getElement(id), [new Text(message ?? "")]);
  getElement(id).hidden = !message;
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** Returns early if `signal` aborts. */
export function sleep(milliseconds, signal) {
  return new Promise((resolve) => {
    setTimeout(resolve, milliseconds);
    signal?.addEventListener("abort", resolve);
  });
}
