export const formatCount = (count) => count.toLocaleString("en");
export const formatClock = (milliseconds) => new Date(milliseconds).toLocaleTimeString("en-GB");
export const formatTime = (time) => new Date(time).toLocaleString("sv-SE");
export const formatPercent = (fraction) => `${(fraction * 100).toFixed(1)}%`;

export function formatNumber(value, maximumSignificantDigits = 4, notation = "compact") {
  const magnitude = Math.abs(value), isExtreme = magnitude !== 0 && (magnitude < 1e-4 || magnitude >= 1e15);
  return value.toLocaleString("en", { notation: isExtreme ? "scientific" : notation, maximumSignificantDigits });
}

// Takes a sample's value, as a number or as the API's text. Integers keep all their digits.
export function formatValue(value) {
  const number = Number(value);
  return Number.isFinite(number) ? formatNumber(number, Math.abs(number) < 1e6 ? 7 : 15, "standard") : value;
}

function formatInUnits(value, units) {
  const [size, name] = units.findLast(([size]) => Math.abs(value) >= size) ?? units[0];
  return `${Number((value / size).toPrecision(3))}\u00a0${name}`;
}

export const formatBytes = (bytes) => formatInUnits(bytes, ["B", "KiB", "MiB", "GiB", "TiB"].map((name, power) => [1024 ** power, name]));
export const formatDuration = (milliseconds) => formatInUnits(milliseconds, [[1, "ms"], [1e3, "s"], [6e4, "min"], [36e5, "h"], [864e5, "d"]]);

const millisecondsByUnit = { ms: 1, "": 1e3, s: 1e3, m: 6e4, h: 36e5, d: 864e5, w: 7 * 864e5, y: 365 * 864e5 };

// Returns the milliseconds of a Prometheus duration, or of a number of seconds.
export function parseDuration(name, text) {
  const terms = [...text.matchAll(/(\d+(?:\.\d+)?)(ms|[smhdwy]|$)/g)];
  const milliseconds = Math.round(terms.reduce((sum, [, count, unit]) => sum + count * millisecondsByUnit[unit], 0));
  if (terms.map(([term]) => term).join("") !== text || milliseconds < 1) throw new Error(`invalid ${name} "${text}": expected a duration such as 1m30s`);
  return milliseconds;
}

export const formatWorkKind = (kind) => kind.replace(/[A-Z]/g, " $&").toLowerCase();

export function formatLabels({ __name__: name = "", ...labels }) {
  return `${name}{${Object.entries(labels).map(([label, value]) => `${label}=${JSON.stringify(value)}`).join(", ")}}`;
}
