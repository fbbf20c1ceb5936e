import { callApi } from "./api.js";
import { createCode, createDetails, createElement, createFigures, createMessage, createSection, createText } from "./dom.js";
import { formatCount, formatDuration, formatLabels, formatNumber, formatTime, formatValue, formatWorkKind } from "./format.js";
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

const maxListedWorkKinds = 3;

// stats is data.stats of the response. Queries that read no summary count no steps, and steps is null during an upgrade.
function describeRun({ steps, timings, work, workSeconds = {} }) {
  const sources = Object.entries(steps ?? {}).filter(([, count]) => count > 0).map(([source, count]) => `${formatCount(count)} from ${source}`);
  const costs = Object.entries(workSeconds).filter(([, seconds]) => seconds > 0).sort((a, b) => b[1] - a[1]);
  const totalSeconds = costs.reduce((sum, [, seconds]) => sum + seconds, 0);
  const largestCosts = costs.slice(0, maxListedWorkKinds).map(([kind, seconds]) => `${formatWorkKind(kind)} (${formatNumber(work[kind])}): ${formatDuration(seconds * 1000)}`);
  return createElement("p", { id: "run" },
    sources.length > 0 && `Steps of this run: ${sources.join(", ")}. `,
    work.seriesScanned > 0 && `It read samples ${formatCount(work.seriesScanned)} times, counting each series once per read. `,
    `Evaluation took ${formatDuration(timings.evalTotalTime * 1000)}, including waits. `,
    costs.length > 0 && `Estimated CPU time on all nodes: ${formatDuration(totalSeconds * 1000)}, mostly ${largestCosts.join("; ")}.`);
}

// Runs a range query if steps is set, or else an instant query at time, by default the watermark. Times are milliseconds.
export async function renderAnswer({ query, time, steps }, zoom, signal) {
  const requestTime = performance.now();
  const times = steps ? { start: steps.start / 1000, end: steps.end / 1000, step: steps.step / 1000 } : time !== undefined && { time: time / 1000 };
  const { data, coverage, warnings = [], infos = [] } = await callApi(steps ? "query_range" : "query", { query, stats: "all", ...times }, { signal });
  const result = ["scalar", "string"].includes(data.resultType) ? [{ metric: {}, value: data.result }] : data.result;
  const lastStepTime = steps ? steps.start + Math.floor((Math.min(coverage.watermark, steps.end) - steps.start) / steps.step) * steps.step : -Infinity;
  const graph = steps && result.length > 0 ? createGraph(result, { steps, watermark: coverage.watermark, zoom }, signal) : undefined;
  return createSection(null,
    createFigures({
      Series: formatCount(result.length),
      "Round trip": formatDuration(performance.now() - requestTime),
      ...(steps && { Step: formatDuration(steps.step) }),
      Watermark: coverage.watermark ? formatTime(coverage.watermark) : "no sample yet",
      "Lagging producers": `${formatCount(coverage.laggingProducers)} of ${formatCount(coverage.producers)}`,
      Accuracy: coverage.quantileError ? `within ${coverage.quantileError * 100}%` : "exact",
    }),
    describeRun(data.stats),
    coverage.watermark > 0 && time > coverage.watermark && createMessage("muted", "The end is after the watermark, so these are the values at the watermark."),
    warnings.map((text) => createMessage("warning", text)),
    infos.map((text) => createMessage("muted", text)),
    graph?.elements,
    createTable("series", [...result.entries()], "The result is empty.", {
      Series: ([index, series]) => [steps && createSwatch(index), createCode(formatLabels(series.metric))],
      ...createValueColumn(data.resultType, steps, lastStepTime),
    }, { getText: ([, series]) => formatLabels(series.metric), onSearch: graph?.selectSeries }));
}
