import { callApi } from "./api.js";
import { createCode, createElement, createFigures, createMessage, createSection, createTable } from "./dom.js";
import { formatCount, formatDuration, formatLabels, formatTime } from "./format.js";
import { createGraph, createSwatch } from "./graph.js";
import { renderSummaryGraph } from "./placement.js";

const paneWidth = 15_000;
const stepCount = 240;
const rangeMinutes = { "15m": 15, "1h": 60, "6h": 360, "1d": 1440, "7d": 10080, instant: 0 };

function createForm(query, range, end) {
  const text = createElement("textarea", { name: "query", rows: 2, spellcheck: false, "aria-label": "PromQL query", placeholder: "sum by (job) (rate(http_requests_total[5m]))" }, query);
  const options = Object.keys(rangeMinutes).map((name) => createElement("option", name === range ? { selected: "" } : {}, name));
  const form = createElement("form", {}, text,
    createElement("label", {}, "Range ", createElement("select", { name: "range" }, options)),
    createElement("label", {}, "End (empty for now) ", createElement("input", { name: "end", type: "datetime-local", value: end })),
    createElement("button", {}, "Run"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    history.pushState(null, "", "#query?" + new URLSearchParams(new FormData(form)));
    dispatchEvent(new Event("hashchange"));
  });
  text.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.shiftKey) return;
    event.preventDefault();
    form.requestSubmit();
  });
  return form;
}

// Returns the steps of a range, aligned to the pane grid so that maintained summaries can serve them.
function chooseSteps(minutes, end) {
  const step = paneWidth * Math.ceil(minutes * 60_000 / stepCount / paneWidth);
  const alignedEnd = Math.ceil(end / step) * step;
  return { start: alignedEnd - minutes * 60_000, end: alignedEnd, step };
}

function formatLastValue(series) {
  const [, point] = series.value ?? series.histogram ?? (series.values ?? series.histograms).at(-1);
  return typeof point === "string" ? point : `histogram: count ${point.count}, sum ${point.sum}`;
}

async function renderAnswer(query, minutes, end) {
  const steps = minutes > 0 && chooseSteps(minutes, end);
  const requestTime = performance.now();
  const { data, coverage, warnings = [], infos = [] } = await (steps
    ? callApi("query_range", { query, start: steps.start / 1000, end: steps.end / 1000, step: steps.step / 1000 })
    : callApi("query", { query, time: end / 1000 }));
  const result = ["scalar", "string"].includes(data.resultType) ? [{ metric: {}, value: data.result }] : data.result;
  return createSection(null,
    createFigures({
      Series: formatCount(result.length),
      "Round trip": formatDuration(performance.now() - requestTime),
      Watermark: coverage.watermark ? formatTime(coverage.watermark) : "no sample yet",
      Epoch: formatCount(coverage.epoch),
      "Lagging producers": `${formatCount(coverage.laggingProducers)} of ${formatCount(coverage.producers)}`,
      Accuracy: coverage.quantileError ? `within ${coverage.quantileError * 100}%` : "exact",
    }),
    warnings.map((text) => createMessage("warning", text)),
    infos.map((text) => createMessage("muted", text)),
    steps && result.length > 0 && createGraph(result, { ...steps, watermark: coverage.watermark }),
    createTable(result, "The result is empty.", {
      Series: (series, index) => [steps && createSwatch(index), createCode(formatLabels(series.metric))],
      "Last value": formatLastValue,
    }));
}

export async function renderQuery(parameters) {
  const query = parameters.get("query") ?? "", range = parameters.get("range") ?? "1h", end = parameters.get("end") ?? "";
  const form = createSection(null, createForm(query, range, end));
  if (!query.trim()) return form;
  const answer = await renderAnswer(query, rangeMinutes[range], end ? Date.parse(end) : Date.now())
    .catch((error) => createSection(null, createMessage("bad", error.message)));
  // The graph can take longer than the answer, and the answer already shows an error in the query.
  const graph = createElement("div");
  renderSummaryGraph(query).then((section) => graph.append(section), () => graph.remove());
  return [form, answer, graph];
}
