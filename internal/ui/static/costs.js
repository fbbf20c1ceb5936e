import { callApi } from "./api.js";
import { createButton, createCode, createElement, createMessage, createQueryLink, createSection, createText } from "./dom.js";
import { formatCount, formatDuration, formatNumber, formatWorkKind } from "./format.js";
import { createTable } from "./table.js";

// The server cuts a text at 2,048 bytes, or before the character that crosses them.
const maxWholeQueryBytes = 2044;
// The server cuts each list at this length.
const maxRowCount = 200;

let adminToken;

async function cancelQuery({ node, id }) {
  adminToken ||= prompt("The admin token (--admin-token-file):");
  if (!adminToken) return;
  try {
    // fetch rejects such a header value with the same error type as a network failure.
    if (/[^\x00-\xff]/.test(adminToken)) throw new Error("The admin token has a character that an HTTP header cannot contain.");
    await callApi("admin/queries/cancel", { node, id }, { headers: { "X-Panedb-Token": adminToken } });
  } catch (error) {
    adminToken = null;
    alert(error.message);
  }
}

function describeWork({ work }) {
  const counts = Object.entries(work).filter(([, count]) => count > 0);
  return createText("muted", counts.map(([kind, count]) => `${formatNumber(count)} ${formatWorkKind(kind)}`).join(", "));
}

const commonColumns = {
  // Series and label calls are listed under their paths. A text that may have been cut is no query.
  Query: ({ query }) => query.startsWith("/") || new Blob([query]).size > maxWholeQueryBytes ? createCode(query) : createQueryLink(query),
  "Estimated CPU": (entry) => formatDuration(entry.costSeconds * 1000),
  "Counted work": describeWork,
};

// Each parameter metric keeps only the queries whose text has that name.
export async function renderCosts(parameters) {
  const { data } = await callApi("status/queries"), { missingNodes } = data, metricNames = parameters.getAll("metric");
  const [active, top] = [data.active, data.top].map((entries) => entries?.filter(({ query }) => metricNames.every((name) => query.includes(name))));
  return [
    metricNames.length > 0 && createMessage("muted", [`Of the ${maxRowCount} most expensive queries, those that name ${metricNames.join(" and ")}. `,
      createElement("a", { href: "#costs" }, "Show all")]),
    missingNodes && createMessage("bad", `These nodes do not answer, so their queries are not listed: ${missingNodes.join(", ")}.`),
    createSection("Active queries", createTable("active queries", active, "No query is running.", {
      ...commonColumns,
      "Running for": (query) => formatDuration(query.seconds * 1000),
      Client: (query) => query.client,
      Node: (query) => query.node,
      "": (query) => createButton("Cancel", () => cancelQuery(query)),
    }, { limit: maxRowCount })),
    createSection("Most expensive queries of the last 5 to 10 minutes", createTable("top queries", top, "No query has finished.", {
      ...commonColumns,
      Requests: (total) => formatCount(total.requestCount),
      Failures: (total) => formatCount(total.failureCount),
      Slowest: (total) => formatDuration(total.maxSeconds * 1000),
    }, { limit: maxRowCount })),
  ];
}
