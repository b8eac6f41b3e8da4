// Keeps the end of the conversation in view, unless the user has scrolled up.

const END_DISTANCE_PIXELS = 60;

/** Returns a function that runs an update of the content and then scrolls. Changes of the size are followed too. */
export function createScrollFollower(element) {
  let isFollowing = true;
  let lastScrollTop = 0;
  const recordPosition = () => {
    const distance = element.scrollHeight - element.scrollTop - element.clientHeight;
    // The browser also lowers scrollTop when the element grows, and the end is then still in view.
    if (element.scrollTop < lastScrollTop) isFollowing = distance < 2;
    else if (element.scrollTop > lastScrollTop) isFollowing ||= distance < END_DISTANCE_PIXELS;
    lastScrollTop = element.scrollTop;
  };
  const applyChange = (update) => {
    recordPosition();
    update?.();
    if (isFollowing) element.scrollTop = element.scrollHeight;
    lastScrollTop = element.scrollTop;
  };
  element.addEventListener("scroll", recordPosition);
  new ResizeObserver(() => applyChange()).observe(element);
  return applyChange;
}
