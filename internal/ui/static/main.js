import { renderAlerts } from "./alerts.js";
import { renderCluster, renderProducers } from "./cluster.js";
import { createElement, createMessage } from "./dom.js";
import { renderPlacement } from "./placement.js";
import { renderQuery } from "./query.js";

const refreshInterval = 5000;

// render takes the URL parameters of the page and resolves to its content.
const pages = {
  query: { title: "Query", render: renderQuery },
  placement: { title: "Placement", render: renderPlacement, refreshes: true },
  alerts: { title: "Alerts", render: renderAlerts, refreshes: true },
  producers: { title: "Lagging producers", render: renderProducers, refreshes: true },
  cluster: { title: "Cluster", render: renderCluster, refreshes: true },
};

let renderCount = 0;
let refreshTimer;

async function showPage() {
  clearTimeout(refreshTimer);
  const renderNumber = ++renderCount;
  const [name, parameters] = location.hash.slice(1).split("?");
  const page = Object.hasOwn(pages, name) ? pages[name] : pages.query;
  document.querySelector("nav").replaceChildren(...Object.entries(pages).map(([name, entry]) =>
    createElement("a", { href: "#" + name, "aria-current": entry === page && "page" }, entry.title)));

  const content = await page.render(new URLSearchParams(parameters)).catch((error) => createMessage("bad", error.message));
  if (renderNumber !== renderCount) return;
  document.querySelector("main").replaceWith(createElement("main", {}, content));
  if (page.refreshes) refreshTimer = setTimeout(refreshPage, refreshInterval);
}

// A refresh would close an expanded list and clear a selection, so it waits for both.
function refreshPage() {
  const isInUse = document.querySelector("details[open]") || !getSelection().isCollapsed;
  if (isInUse) refreshTimer = setTimeout(refreshPage, refreshInterval);
  else showPage();
}

addEventListener("hashchange", showPage);
showPage();
