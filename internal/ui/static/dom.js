// Builds the document. A string child always becomes a text node.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const createCode = (text) => createElement("code", {}, text);
export const createText = (className, text) => createElement("span", { class: className }, text);
export const createMessage = (className, text) => createElement("p", { class: className }, text);
export const createQueryLink = (query) => createElement("a", { href: "#query?" + new URLSearchParams({ query }) }, createCode(query));

export function createSection(title, ...children) {
  return createElement("section", {}, title && createElement("h2", {}, title), children);
}

// figures maps a caption to its value.
export function createFigures(figures) {
  const entries = Object.entries(figures).map(([caption, value]) =>
    createElement("div", {}, createElement("dt", {}, caption), createElement("dd", {}, value)));
  return createElement("dl", { class: "figures" }, entries);
}

const maxRowCount = 500;

// columns maps a heading to a function of a row and its index.
export function createTable(rows, emptyText, columns) {
  if (!rows?.length) return createMessage("muted", emptyText);
  const head = createElement("tr", {}, Object.keys(columns).map((heading) => createElement("th", {}, heading)));
  const body = rows.slice(0, maxRowCount).map((row, index) =>
    createElement("tr", {}, Object.values(columns).map((getCell) => createElement("td", {}, getCell(row, index)))));
  return [
    createElement("table", {}, head, body),
    rows.length > maxRowCount && createMessage("muted", `The first ${maxRowCount} of ${rows.length} rows.`),
  ];
}
