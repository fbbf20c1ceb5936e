import { createButton, createCode, createElement, createMessage, createText, replaceChildren } from "./dom.js";
import { formatCount, formatLabels, formatNumber, formatTime, formatValue } from "./format.js";
import { uPlot } from "./third_party/libraries.js";

const height = 360;
const initialLineCount = 500;

const getColor = (index) => `hsl(${(215 + index * 137.5) % 360} 65% 50%)`;

export function createSwatch(index) {
  const swatch = createText("swatch");
  swatch.style.background = getColor(index);
  return swatch;
}

// Returns the times in seconds, and then each line's values, with null where it has no finite point.
function alignPoints(lines, { start, end, step }) {
  const times = Array.from({ length: Math.floor((end - start) / step) + 1 }, (_, index) => (start + index * step) / 1000);
  return [times, ...lines.map((line) => {
    const values = times.map(() => null);
    for (const [seconds, text] of line.values ?? []) {
      if (Number.isFinite(Number(text))) values[Math.round((seconds * 1000 - start) / step)] = Number(text);
    }
    return values;
  })];
}

// Uses the fewest digits that change no tick by a visible part of their distance.
export function formatTicks(_, ticks) {
  const tolerance = Math.abs((ticks[1] ?? 0) - ticks[0]) / 1000;
  let digitCount = 4;
  while (digitCount < 17 && ticks.some((tick) => Math.abs(Number(tick.toPrecision(digitCount)) - tick) > tolerance)) digitCount++;
  return ticks.map((tick) => formatNumber(tick, digitCount));
}

// Shows the point that is nearest to the cursor.
function updateTooltip(plot, tooltip, lines) {
  const { idx: step, left, top } = plot.cursor;
  const points = lines.map((line, index) => ({ line, value: plot.data[index + 1][step] })).filter(({ value }) => value != null);
  tooltip.hidden = points.length === 0;
  if (tooltip.hidden) return;
  const getDistance = ({ value }) => Math.abs(value - plot.posToVal(top, "y"));
  const { line, value } = points.reduce((nearest, point) => getDistance(point) < getDistance(nearest) ? point : nearest);
  replaceChildren(tooltip, createText("muted", formatTime(plot.data[0][step] * 1000)),
    createElement("div", {}, createSwatch(line.colorIndex), createElement("strong", {}, formatValue(value))), createCode(formatLabels(line.metric)));
  const offset = left > plot.over.clientWidth / 2 ? -12 - tooltip.offsetWidth : 12;
  tooltip.style.translate = `${Math.max(left + offset, 0)}px ${top + 12}px`;
}

function createPlot(container, lines, { steps, watermark, zoom }) {
  const tooltip = createElement("div", { class: "tooltip", hidden: "" });
  const uncovered = createElement("div", { class: "watermark", hidden: watermark >= steps.end }, createText("muted", "watermark"));
  const axis = { stroke: getComputedStyle(container).color, grid: { stroke: "#8883", width: 1 }, ticks: { show: false } };
  const plot = new uPlot({
    width: container.clientWidth, height, legend: { show: false }, cursor: { points: { show: false }, drag: { setScale: false, dist: 4 } },
    axes: [{ ...axis, space: 80 }, { ...axis, values: formatTicks, size: (_, texts) => 16 + 8 * Math.max(3, ...(texts ?? []).map((text) => text.length)) }],
    series: [{}, ...lines.map((line, index) => ({
      stroke: getColor(line.colorIndex), width: lines.length > 50 ? 1 : 1.6,
      // A point between two gaps has no line.
      points: { show: false, size: 4, filter: ({ data }) => data[index + 1].flatMap((value, step, all) => value != null && all[step - 1] == null && all[step + 1] == null ? [step] : []) },
    }))],
    hooks: {
      setCursor: [(plot) => updateTooltip(plot, tooltip, lines)],
      // A zoom destroys the plot, which must first finish its mouseup handler and remove it.
      // A plot that was destroyed during a drag keeps that handler.
      setSelect: [(plot) => plot.root.isConnected && setTimeout(zoom, 0, ...[0, plot.select.width].map((offset) => plot.posToVal(plot.select.left + offset, "x") * 1000))],
    },
  }, alignPoints(lines, steps), container);
  uncovered.style.left = `${100 * Math.max(watermark - steps.start, 0) / (steps.end - steps.start)}%`;
  plot.over.append(uncovered, tooltip);
  return plot;
}

// Draws a range result until signal aborts. options has steps and watermark, in milliseconds, and
// zoom, which takes the start and the end of a dragged range. Returns the elements, and selectSeries, which
// restricts the graph to the given entries of result.
export function createGraph(result, options, signal) {
  const container = createElement("div", { class: "graph", role: "img" });
  const notice = createElement("div");
  let plot, selectedEntries = [...result.entries()], maxLineCount = initialLineCount;
  const drawLines = () => {
    const lines = selectedEntries.slice(0, maxLineCount).map(([colorIndex, series]) => ({ ...series, colorIndex }));
    plot?.destroy();
    plot = lines.length ? createPlot(container, lines, options) : undefined;
    container.ariaLabel = `Graph of ${lines.length} series`;
    replaceChildren(notice, lines.length < selectedEntries.length &&
      createMessage("warning", `The graph shows ${lines.length} of ${formatCount(selectedEntries.length)} series. `, createButton("Draw all", drawAll)));
  };
  const observer = new ResizeObserver(() => plot ? plot.setSize({ width: container.clientWidth, height }) : drawLines());
  observer.observe(container);
  signal.addEventListener("abort", () => {
    observer.disconnect();
    plot?.destroy();
  });

  const drawAll = () => {
    maxLineCount = Infinity;
    drawLines();
  };
  const selectSeries = (entries) => {
    selectedEntries = entries;
    drawLines();
  };
  const undrawnCount = result.filter((line) => line.histograms || line.values.some(([, text]) => !Number.isFinite(Number(text)))).length;
  const elements = [
    notice,
    undrawnCount > 0 && createMessage("warning", `NaN, infinite or histogram points of ${formatCount(undrawnCount)} series are not drawn.`),
    container,
  ];
  return { elements, selectSeries };
}
