import { renderAlerts } from "./alerts.js";
import { getTenant } from "./api.js";
import { renderCardinality } from "./cardinality.js";
import { renderCluster, renderProducers } from "./cluster.js";
import { renderCosts } from "./costs.js";
import { createElement, createMessage, createSection, replaceChildren, viewStates } from "./dom.js";
import { formatClock, formatDuration } from "./format.js";
import { renderPlacement } from "./placement.js";
import { renderQuery } from "./query.js";
import { renderTenants } from "./tenants.js";

// render takes the URL parameters of the page, and a signal that aborts when the page is left. It
// resolves to the content.
const pages = {
  query: { title: "Query", render: renderQuery },
  alerts: { title: "Alerts", render: renderAlerts, refreshInterval: 5000 },
  costs: { title: "Query costs", render: renderCosts, refreshInterval: 2000 },
  placement: { title: "Placement", render: renderPlacement, refreshInterval: 5000 },
  cardinality: { title: "Cardinality", render: renderCardinality, refreshInterval: 60_000 },
  producers: { title: "Producers", render: renderProducers, refreshInterval: 5000 },
  tenants: { title: "Tenants", render: renderTenants, refreshInterval: 5000 },
  cluster: { title: "Cluster", render: renderCluster, refreshInterval: 5000 },
};

// Content is out of date once its refresh is overdue by maxRefreshDelay.
const maxRefreshDelay = 5000;

const main = document.querySelector("main"), age = document.querySelector("#age");
let visit;

function showAge() {
  const { page, updatedAt } = visit, elapsed = Date.now() - updatedAt;
  const isStale = elapsed > page.refreshInterval + maxRefreshDelay;
  const cause = getSelection().isCollapsed ? "" : " Refreshes pause while text is selected.";
  document.body.classList.toggle("stale", isStale);
  if (!page.refreshInterval || !updatedAt) age.textContent = "";
  else age.textContent = isStale ? `Out of date: updated ${formatDuration(Math.round(elapsed / 1000) * 1000)} ago.${cause}` : `Updated ${formatClock(updatedAt)}`;
}

// Keeps the cursor in the field that had it, and how far each table is scrolled.
function showContent(content) {
  const { name, selectionStart, selectionEnd } = document.activeElement;
  const listTables = () => [...main.querySelectorAll(".scrolling")];
  const offsets = new Map(listTables().map((table) => [table.dataset.name, table.scrollLeft]));
  replaceChildren(main, content);
  for (const table of listTables()) table.scrollLeft = offsets.get(table.dataset.name) ?? 0;
  const field = name && document.getElementsByName(name)[0];
  if (!field) return;
  field.focus({ preventScroll: true });
  field.setSelectionRange?.(selectionStart, selectionEnd);
}

async function refreshPage(current) {
  const { page, parameters, controller: { signal } } = current;
  if (signal.aborted) return;
  const content = await page.render(parameters, signal).catch((error) => createSection(null, createMessage("bad", error.message)));
  if (signal.aborted) return;
  // The browser drops a click whose element is replaced between the press and the release.
  if (!current.updatedAt || (getSelection().isCollapsed && !main.querySelector(":active"))) {
    showContent(content);
    current.updatedAt = Date.now();
  }
  showAge();
  if (page.refreshInterval) setTimeout(refreshPage, page.refreshInterval, current);
}

function showPage() {
  const [name, parameters] = location.hash.slice(1).split(/\?(.*)/s);
  const page = Object.hasOwn(pages, name) ? pages[name] : pages.query;
  visit?.controller.abort();
  visit = { page, parameters: new URLSearchParams(parameters), controller: new AbortController() };
  viewStates.clear();
  replaceChildren(document.querySelector("nav"), Object.entries(pages).map(([name, entry]) =>
    createElement("a", { href: "#" + name, "aria-current": entry === page && "page" }, entry.title)));
  replaceChildren(main, createMessage("muted", "Loading…"));
  showAge();
  refreshPage(visit);
}

const tenantField = document.querySelector("#tenant");
tenantField.value = getTenant();
// Back can resume the page with the text that was typed to leave it, and with the content of that time.
addEventListener("pageshow", (event) => {
  tenantField.value = getTenant();
  if (event.persisted) showPage();
});
tenantField.addEventListener("change", () => { location.search = tenantField.value.trim() && new URLSearchParams({ tenant: tenantField.value.trim() }); });
addEventListener("hashchange", showPage);
showPage();
setInterval(showAge, 1000);
