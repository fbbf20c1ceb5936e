import { createSvgElement } from "./dom.js";
import { formatClock, formatLabels, formatNumber, formatTime } from "./format.js";

const width = 1200, height = 340, left = 64, right = width - 8, top = 24, bottom = height - 24;
const maxLineCount = 200;

const getColor = (index) => `hsl(${(215 + index * 137.5) % 360} 65% 50%)`;

export function createSwatch(index) {
  return index < maxLineCount && createSvgElement("svg", { width: 16, height: 10 }, createSvgElement("rect", { width: 10, height: 10, fill: getColor(index) }));
}

// Returns round values, equally spaced, that span all finite points.
function chooseValueTicks(lines) {
  const values = lines.flatMap((line) => line.values.map(([, value]) => Number(value))).filter(Number.isFinite);
  const low = values.reduce((a, b) => Math.min(a, b), values[0] ?? 0), high = values.reduce((a, b) => Math.max(a, b), low);
  const rawSpacing = (Math.max(high - low, Math.abs(high) * 1e-3) || 1) / 5;
  const decade = 10 ** Math.floor(Math.log10(rawSpacing));
  const spacing = decade * [1, 2, 5, 10].find((factor) => factor * decade >= rawSpacing);
  const first = Math.floor(low / spacing), last = Math.max(Math.ceil(high / spacing), first + 1);
  return Array.from({ length: last - first + 1 }, (_, index) => (first + index) * spacing);
}

// Draws a range result. start, end, step and watermark are milliseconds.
export function createGraph(result, { start, end, step, watermark }) {
  const lines = result.slice(0, maxLineCount).map((series) => ({ values: [], ...series }));
  const ticks = chooseValueTicks(lines);
  const toX = (time) => left + (right - left) * Math.max(0, time - start) / (end - start);
  const toY = (value) => bottom - (bottom - top) * (value - ticks[0]) / (ticks.at(-1) - ticks[0]);

  const valueAxis = ticks.map((value) => [
    createSvgElement("line", { class: "grid", x1: left, x2: right, y1: toY(value), y2: toY(value) }),
    createSvgElement("text", { x: left - 8, y: toY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const timeAxis = [0, 1, 2, 3, 4, 5].map((index) => start + index * (end - start) / 6).map((time) =>
    createSvgElement("text", { x: toX(time), y: height - 4, "text-anchor": "middle" }, (end - start < 864e5 ? formatClock : formatTime)(time)));
  const paths = lines.map((line, index) => {
    const commands = line.values.filter(([, value]) => Number.isFinite(Number(value))).map(([seconds, value], i, points) => {
      const followsGap = i === 0 || (seconds - points[i - 1][0]) * 1000 > 1.5 * step;
      return `${followsGap ? "M" : "L"}${toX(seconds * 1000).toFixed(1)} ${toY(value).toFixed(1)}${followsGap ? "h0" : ""}`;
    });
    return createSvgElement("path", { class: "series", stroke: getColor(index), d: commands.join("") }, createSvgElement("title", {}, formatLabels(line.metric)));
  });
  const x = toX(watermark);
  const marker = watermark < end && [
    createSvgElement("rect", { class: "uncovered", x, y: top, width: right - x, height: bottom - top }),
    createSvgElement("line", { class: "watermark", x1: x, x2: x, y1: 4, y2: bottom }),
    createSvgElement("text", x > width / 2 ? { x: x - 6, y: 14, "text-anchor": "end" } : { x: x + 6, y: 14 }, "watermark"),
  ];
  return createSvgElement("svg", { class: "graph", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Query result" }, valueAxis, timeAxis, paths, marker);
}
