const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const shortFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

/** @param {number} value */
export const formatCount = (value) => countFormat.format(value);

/** @param {number} value */
export const formatRate = (value) => (value < 10 ? String(Number(value.toPrecision(2))) : formatCount(value));

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${shortFormat.format(byteCount / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

/** @param {number} seconds */
export const formatLatency = (seconds) =>
  seconds < 1 ? `${shortFormat.format(seconds * 1000)} ms` : `${shortFormat.format(seconds)} s`;

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.max(Math.round(seconds), 0)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} d`;
}

/** @param {number | string} time Unix milliseconds or RFC 3339. */
export const formatTime = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");
