import { callApi, checkHeaderValue } from "./api.js";
import { createButton, createCode, createMessage, createQueryLink, createSection, createText } from "./dom.js";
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
    checkHeaderValue("The admin token", adminToken);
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

export async function renderCosts() {
  const { data: { active, top, missingNodes } } = await callApi("status/queries");
  return [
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
