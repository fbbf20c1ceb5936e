import { callApi } from "./api.js";
import { createCode, createDetails, createElement, createFigures, createMessage, createSection, createText } from "./dom.js";
import { formatCount, formatDuration, formatLabels, formatNumber, formatTime, formatValue } from "./format.js";
import { createGraph, createSwatch } from "./graph.js";
import { createTable } from "./table.js";

const listPoints = ({ value, histogram, values = [], histograms = [] }) => [value, histogram].concat(values, histograms).filter(Boolean).sort((a, b) => a[0] - b[0]);

function createValue(point) {
  if (typeof point === "string") return createElement("span", { title: point }, formatValue(point));
  return `histogram: count ${formatValue(point.count)}, sum ${formatValue(point.sum)}`;
}

// A series whose last point precedes lastStepTime has ended.
function createLastValue(series, lastStepTime) {
  const [seconds, point] = listPoints(series).at(-1);
  return Math.round(seconds * 1000) < lastStepTime ? createText("muted", [createValue(point), `, ended ${formatTime(seconds * 1000)}`]) : createValue(point);
}

function createSamples(index, series) {
  const points = listPoints(series);
  return createDetails(`samples ${index}`, `${formatCount(points.length)} ${points.length === 1 ? "sample" : "samples"}`, () =>
    createTable(`samples of series ${index + 1}`, points, "", { Time: ([seconds]) => formatTime(seconds * 1000), Value: ([, point]) => createValue(point) }));
}

function createValueColumn(resultType, steps, lastStepTime) {
  if (steps) return { "Last value": ([, series]) => createLastValue(series, lastStepTime) };
  if (resultType === "matrix") return { Samples: ([index, series]) => createSamples(index, series) };
  return { Value: ([, series]) => resultType === "string" ? series.value[1] : createLastValue(series, lastStepTime) };
}

// Runs a range query if steps is set, or else an instant query at time, by default the watermark. Times are milliseconds.
export async function renderAnswer({ query, time, steps }, zoom, signal) {
  const requestTime = performance.now();
  const times = steps ? { start: steps.start / 1000, end: steps.end / 1000, step: steps.step / 1000 } : time !== undefined && { time: time / 1000 };
  const { data, coverage, headers, warnings = [], infos = [] } = await callApi(steps ? "query_range" : "query", { query, stats: "all", ...times }, { signal });
  const result = ["scalar", "string"].includes(data.resultType) ? [{ metric: {}, value: data.result }] : data.result;
  const lastStepTime = steps ? steps.start + Math.floor((Math.min(coverage.watermark, steps.end) - steps.start) / steps.step) * steps.step : -Infinity;
  const { seriesScanned } = JSON.parse(headers.get("X-Panedb-Work"));
  return createSection(null,
    createFigures({
      Series: formatCount(result.length),
      "Round trip": formatDuration(performance.now() - requestTime),
      // Some ways of reading raw samples count no series, so 0 says nothing.
      ...(seriesScanned > 0 && { "This run": `rebuilt from ${formatNumber(seriesScanned)} series` }),
      ...(steps && { Step: formatDuration(steps.step) }),
      Watermark: coverage.watermark ? formatTime(coverage.watermark) : "no sample yet",
      "Lagging producers": `${formatCount(coverage.laggingProducers)} of ${formatCount(coverage.producers)}`,
      Accuracy: coverage.quantileError ? `within ${coverage.quantileError * 100}%` : "exact",
    }),
    warnings.map((text) => createMessage("warning", text)),
    infos.map((text) => createMessage("muted", text)),
    steps && result.length > 0 && createGraph(result, { steps, watermark: coverage.watermark, zoom }, signal),
    createTable("series", [...result.entries()], "The result is empty.", {
      Series: ([index, series]) => [steps && createSwatch(index), createCode(formatLabels(series.metric))],
      ...createValueColumn(data.resultType, steps, lastStepTime),
    }, { getText: ([, series]) => formatLabels(series.metric) }));
}
