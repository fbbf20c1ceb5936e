import { createButton, createElement, createMessage, createText, replaceChildren, viewStates } from "./dom.js";
import { formatCount } from "./format.js";

const pageSize = 100;
const minSearchedRowCount = 10;

function createPage(rows, columns) {
  const head = createElement("tr", {}, Object.keys(columns).map((heading) => createElement("th", {}, heading)));
  const body = rows.map((row) => createElement("tr", {}, Object.values(columns).map((getCell) => createElement("td", {}, getCell(row)))));
  return createElement("table", {}, head, body);
}

// Returns the text that a row shows.
function getCellTexts(row, columns) {
  return Object.values(columns).map((getCell) => createElement("td", {}, getCell(row)).textContent).join(" ");
}

// name is unique within the page. columns maps a heading to a function of a row. A search keeps the
// rows whose getText has all of its words. limit is the most rows that the server returns.
// onSearch receives the matching rows whenever the search text changes.
export function createTable(name, rows, emptyText, columns, { getText = (row) => getCellTexts(row, columns), limit = Infinity, onSearch } = {}) {
  if (!rows?.length) return createMessage("muted", emptyText);
  const page = createElement("div", { class: "scrolling", "data-name": name }), pager = createElement("span", { class: "controls" });
  if (rows.length < minSearchedRowCount) return replaceChildren(page, createPage(rows, columns));

  let texts;
  const showRows = (search, offset) => {
    viewStates.set(name, { search, offset });
    const words = search.toLowerCase().split(/\s+/).filter(Boolean);
    if (words.length) texts ??= rows.map((row) => getText(row).toLowerCase());
    const matches = rows.filter((_, index) => words.every((word) => texts[index].includes(word)));
    const start = offset < matches.length ? offset : 0, end = Math.min(start + pageSize, matches.length);
    replaceChildren(page, createPage(matches.slice(start, end), columns));
    replaceChildren(pager,
      createText("muted", matches.length ? `${formatCount(start + 1)} to ${formatCount(end)} of ${formatCount(matches.length)}` : "No row matches."),
      matches.length > pageSize && [
        createButton("Previous", () => showRows(search, start - pageSize), start === 0),
        createButton("Next", () => showRows(search, end), end === matches.length),
      ]);
    return matches;
  };
  const { search = "", offset = 0 } = viewStates.get(name) ?? {};
  showRows(search, offset);
  const input = ({ target }) => {
    const matches = showRows(target.value, 0);
    onSearch?.(matches);
  };
  const field = createElement("input", { type: "search", name, value: search, placeholder: "Search", "aria-label": `Search ${name}`, input });
  const notice = rows.length >= limit && createMessage("warning", `The list is cut at ${formatCount(limit)} rows, and the search sees only those.`);
  return [notice, createElement("div", { class: "controls" }, field, pager), page];
}
