const compactNumber = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 });

export const formatCount = (count) => count.toLocaleString("en");
export const formatClock = (milliseconds) => new Date(milliseconds).toLocaleTimeString("en-GB");
export const formatTime = (time) => new Date(time).toLocaleString("sv-SE");

export function formatNumber(value) {
  const magnitude = Math.abs(value);
  return magnitude !== 0 && (magnitude < 1e-4 || magnitude >= 1e15) ? value.toExponential(2) : compactNumber.format(value);
}

function formatInUnits(value, units) {
  const [size, name] = units.findLast(([size]) => Math.abs(value) >= size) ?? units[0];
  return `${Number((value / size).toPrecision(3))}\u00a0${name}`;
}

export const formatBytes = (bytes) => formatInUnits(bytes, ["B", "KiB", "MiB", "GiB", "TiB"].map((name, power) => [1024 ** power, name]));
export const formatDuration = (milliseconds) => formatInUnits(milliseconds, [[1, "ms"], [1e3, "s"], [6e4, "min"], [36e5, "h"], [864e5, "d"]]);

export function formatLabels({ __name__: name = "", ...labels }) {
  return `${name}{${Object.entries(labels).map(([label, value]) => `${label}=${JSON.stringify(value)}`).join(", ")}}`;
}
