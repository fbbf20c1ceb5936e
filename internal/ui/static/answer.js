import { callApi } from "./api.js";
import { createCode, createElement, createFigures, createMessage, createSection, createText } from "./dom.js";
import { formatCount, formatDuration, formatLabels, formatNumber, formatTime, formatValue } from "./format.js";
import { createGraph, createSwatch } from "./graph.js";
import { createTable } from "./table.js";

// A series whose last point precedes lastStepTime has ended.
function createLastValue({ value, histogram, values, histograms }, lastStepTime) {
  const [seconds, point] = [value, histogram, values?.at(-1), histograms?.at(-1)].filter(Boolean).sort((a, b) => b[0] - a[0])[0];
  const text = typeof point === "string"
    ? createElement("span", { title: point }, formatValue(point))
    : `histogram: count ${formatValue(point.count)}, sum ${formatValue(point.sum)}`;
  return Math.round(seconds * 1000) < lastStepTime ? createText("muted", [text, `, ended ${formatTime(seconds * 1000)}`]) : text;
}

// Runs an instant query at time, or a range query if steps is set. Times are milliseconds.
export async function renderAnswer({ query, time, steps }, zoom, signal) {
  const requestTime = performance.now();
  const times = steps ? { start: steps.start / 1000, end: steps.end / 1000, step: steps.step / 1000 } : { time: time / 1000 };
  const { data, coverage, headers, warnings = [], infos = [] } = await callApi(steps ? "query_range" : "query", { query, stats: "all", ...times }, { signal });
  const result = ["scalar", "string"].includes(data.resultType) ? [{ metric: {}, value: data.result }] : data.result;
  const lastStepTime = steps ? steps.start + Math.floor((Math.min(coverage.watermark, steps.end) - steps.start) / steps.step) * steps.step : -Infinity;
  const { seriesScanned } = JSON.parse(headers.get("X-Panedb-Work"));
  return createSection(null,
    createFigures({
      Series: formatCount(result.length),
      "Round trip": formatDuration(performance.now() - requestTime),
      "This run": seriesScanned > 0 ? `rebuilt from ${formatNumber(seriesScanned)} series` : "read no raw samples",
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
      [steps ? "Last value" : "Value"]: ([, series]) => data.resultType === "string" ? series.value[1] : createLastValue(series, lastStepTime),
    }, ([, series]) => formatLabels(series.metric)));
}
