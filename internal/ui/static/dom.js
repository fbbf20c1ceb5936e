// Builds the document. A string child always becomes a text node.

// An attribute whose value is a function is the listener of that event.
export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== false) element.setAttribute(name, value);
  }
  return replaceChildren(element, children);
}

export function replaceChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const createCode = (text) => createElement("code", {}, text);
export const createText = (className, text) => createElement("span", { class: className }, text);
export const createMessage = (className, ...children) => createElement("p", { class: className }, children);
export const createButton = (text, click, disabled = false) => createElement("button", { type: "button", click, disabled }, text);

export function createQueryLink(query, text = createCode(query)) {
  return createElement("a", { href: "#query?" + new URLSearchParams({ query }) }, text);
}

export function createSection(title, ...children) {
  return createElement("section", {}, title && createElement("h2", {}, title), children);
}

// figures maps a caption to its value.
export function createFigures(figures) {
  const entries = Object.entries(figures).map(([caption, value]) =>
    createElement("div", {}, createElement("dt", {}, caption), createElement("dd", {}, value)));
  return createElement("dl", { class: "figures" }, entries);
}

// viewStates keeps searches, page numbers and expanded lists across the refreshes of a page.
export const viewStates = new Map();

// createContent runs when the list is expanded.
export function createDetails(key, summary, createContent) {
  const content = createElement("div", {}, viewStates.get(key) && createContent());
  const toggle = ({ target }) => {
    viewStates.set(key, target.open);
    if (target.open && !content.hasChildNodes()) replaceChildren(content, createContent());
  };
  return createElement("details", { open: viewStates.get(key) ?? false, toggle }, createElement("summary", {}, summary), content);
}
