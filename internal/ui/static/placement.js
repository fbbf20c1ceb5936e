import { callApi } from "./api.js";
import { createCode, createDetails, createElement, createFigures, createMessage, createSection, createText } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatNumber, formatPercent } from "./format.js";
import { createTable } from "./table.js";

const maxRowCount = 1000;

const formatCores = (cores) => cores < 1 ? `${Number((cores * 1000).toPrecision(3))}\u00a0millicores` : `${cores.toPrecision(3)}\u00a0cores`;
const formatGrid = (candidate) => `${formatDuration(candidate.paneWidth * candidate.retainedPanes)} at ${formatDuration(candidate.paneWidth)}`;
const sumCores = (totals) => totals.upkeepCores + totals.readCores + totals.rebuildCores;

// Shows the measured value of a price, if there is one, and the predicted one.
function comparePrices(candidate, field, format) {
  const measured = candidate.measured[field], predicted = candidate.predicted[field];
  return [measured > 0 && createElement("div", {}, format(measured)), predicted > 0 && createText("muted", `predicted ${format(predicted)}`)];
}

function describeReaders(candidate) {
  if (!candidate.readerCount) return "none";
  const parameters = new URLSearchParams((candidate.metricNames ?? []).filter(Boolean).map((name) => ["metric", name]));
  return [
    createDetails(`readers ${candidate.summary} ${candidate.paneWidth}`, formatCount(candidate.readerCount), () =>
      candidate.readers.map((reader) => createElement("div", {}, createCode(reader)))),
    parameters.size > 0 && createElement("a", { href: "#costs?" + parameters }, "Queries"),
  ];
}

const candidateColumns = {
  Summary: (candidate) => createCode(candidate.summary),
  History: formatGrid,
  Owners: (candidate) => candidate.owners
    ? [candidate.owners.join(", "), " ", createText(candidate.state === "warm" ? "good" : "warning", candidate.state)]
    : createText("muted", "not maintained"),
  Readers: describeReaders,
  Groups: (candidate) => formatCount(candidate.groupCount),
  Saves: (candidate) => formatCores(candidate.benefitCores),
  Upkeep: (candidate) => comparePrices(candidate, "upkeepCores", formatCores),
  Memory: (candidate) => comparePrices(candidate, "bytes", formatBytes),
};

export async function renderPlacement() {
  const { data: status } = await callApi(`status/placement?limit=${maxRowCount}`);
  const plans = [["This plan", status.plan], ["maintain-all", status.maintainAll], ["rebuild-all", status.rebuildAll]];
  return [
    status.missingNodes && createMessage("bad", `These nodes do not answer, so their plans are not counted: ${status.missingNodes.join(", ")}.`),
    createSection(null, createFigures({
      Mode: status.mode,
      "Distinct reads": formatCount(status.demandCount),
      "Reads per second": formatNumber(status.requestsPerSecond),
      "Maintained summaries": formatCount(status.plan.summaryCount),
      "Cost over the lower bound": status.lowerBound > 0 ? formatPercent(Math.max(status.plan.cost / status.lowerBound - 1, 0)) : "-",
      Flips: formatCount(status.flipCount),
    })),
    createSection("Expected cost of the present workload", createTable("plans", plans, "", {
      Plan: ([name]) => name,
      CPU: ([, totals]) => formatCores(sumCores(totals)),
      Upkeep: ([, totals]) => formatCores(totals.upkeepCores),
      Rebuilds: ([, totals]) => formatCores(totals.rebuildCores),
      "Reads rebuilt": ([, totals]) => formatPercent(totals.rebuiltShare),
      Memory: ([, totals]) => formatBytes(totals.bytes),
    })),
    createSection("Owners", createTable("nodes", status.nodes, "No node has memory for summaries.", {
      Node: (node) => node.id,
      Memory: (node) => formatBytes(node.bytes),
      Budget: (node) => formatBytes(node.budget),
      Load: (node) => formatCores(node.loadCores),
    })),
    createSection("Maintained summaries that save the most", createTable("summaries", status.summaries, "No summary is maintained.", candidateColumns, { limit: maxRowCount })),
    createSection("Rebuilt summaries that cost the most", createTable("rebuilt summaries", status.rebuilt, "No repeated read is rebuilt.", {
      Summary: (decision) => createCode(decision.summary),
      "Reads per minute": (decision) => formatNumber(decision.requestsPerSecond * 60),
      Steps: (decision) => formatCount(decision.stepCount),
      CPU: (decision) => formatCores(decision.rebuiltCores),
      Reason: (decision) => decision.reason,
    }, { limit: maxRowCount })),
  ];
}

// A summary has one decision for each range and step at which it is read.
function describeDecision(decision) {
  const steps = `${decision.stepCount} ${decision.stepCount === 1 ? "step" : "steps"}${decision.paneWidth ? ` of ${formatDuration(decision.paneWidth)}` : ""}`;
  const reads = `${decision.isAssumed ? "Assuming " : ""}${formatNumber(decision.requestsPerSecond * 60)} reads a minute`;
  const maintainedPrice = decision.options ? `, ${formatCores(decision.maintainedCores)} maintained` : "";
  return createElement("li", {}, `Reads of ${steps} are `,
    createText(decision.isMaintained ? "good" : "warning", decision.isMaintained ? "planned as maintained" : "planned as rebuilt"), `: ${decision.reason}.`,
    createMessage("muted", `${reads}: ${formatCores(decision.rebuiltCores)} rebuilt${maintainedPrice}.`),
    decision.options && createTable("options", decision.options, "", candidateColumns));
}

function createTreeNode(node, decisions) {
  const children = [
    ...decisions.filter((decision) => decision.fingerprint === node.fingerprint).map(describeDecision),
    ...(node.inputs ?? []).map((input) => createTreeNode(input, decisions)),
  ];
  return createElement("li", {}, createText("muted", node.kind + " "), createCode(node.description), children.length > 0 && createElement("ul", {}, children));
}

export async function renderSummaryGraph(query, signal) {
  const { data } = await callApi("explain", { query }, { signal });
  return createElement("ul", { class: "tree" }, createTreeNode(data.graph, data.decisions ?? []));
}
