import { createBadge, createElement, createLegendEntry, fillElement, updateContent } from "./dom.js";
import { formatBytes, formatDuration, formatLatency, formatRate } from "./format.js";

/** In the order of TrafficPoint.classes. */
const CLASS_NAMES = ["read", "write", "delete", "list", "other"];
const PLOT = { left: 52, right: 418, top: 8, bottom: 126 };
const MIN_WINDOW_MS = 60000;

/** @typedef {{label: string, className: string, getValue: (point: TrafficPoint) => number}} Series */
/** @typedef {{ticks: number[], getFraction: (value: number) => number, format: (value: number) => string}} Scale */

/** @type {Series[]} */
const RATE_SERIES = [
  ...CLASS_NAMES.map(
    /** @returns {Series} */ (name, index) => ({
      label: name,
      className: name === "other" ? "neutral" : name,
      getValue: (point) => point.classes[index].requests,
    }),
  ),
  { label: "errors", className: "critical", getValue: (point) => point.server_errors },
];

/** The value of an interval without requests is NaN, which leaves a gap in the line. */
const LATENCY_SERIES = CLASS_NAMES.slice(0, 2).flatMap(
  /** @returns {Series[]} */ (name, index) => [
    { label: `${name} p50`, className: name, getValue: (point) => point.classes[index].p50_seconds || NaN },
    { label: `${name} p99`, className: `${name} tail`, getValue: (point) => point.classes[index].p99_seconds || NaN },
  ],
);

/** @type {(values: number[]) => Scale} */
function createRateScale(values) {
  const minStep = Math.max(...values, 4) / 4;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 1.5, 2, 3, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  return {
    ticks: [0, 1, 2, 3, 4].map((index) => index * step),
    getFraction: (value) => value / (4 * step),
    format: formatRate,
  };
}

/** @type {(values: number[]) => Scale} */
function createLatencyScale(values) {
  const lowest = Math.floor(Math.log10(Math.min(...values, 0.001)));
  const decadeCount = Math.ceil(Math.log10(Math.max(...values, 0.01))) - lowest;
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (lowest + index)),
    getFraction: (value) => (Math.log10(value) - lowest) / decadeCount,
    format: formatLatency,
  };
}

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Content[]) => SVGElement} */
const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(points: TrafficPoint[], series: Series[], createScale: (values: number[]) => Scale) => Content[]} */
function createChart(points, series, createScale) {
  const scale = createScale(series.flatMap(({ getValue }) => points.map(getValue)).filter(Number.isFinite));
  const latest = points.at(-1);
  const endMs = latest?.time_ms ?? 0;
  const windowMs = Math.max(endMs - (points.at(0)?.time_ms ?? 0), MIN_WINDOW_MS);
  /** @param {number} value */
  const computeY = (value) => PLOT.bottom - scale.getFraction(value) * (PLOT.bottom - PLOT.top);
  const grid = scale.ticks.flatMap((tick) => [
    createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: computeY(tick), y2: computeY(tick) }),
    createShape("text", { x: PLOT.left - 6, y: computeY(tick) + 4, "text-anchor": "end" }, scale.format(tick)),
  ]);
  const nonzeroSeries = series.filter(({ getValue }) => points.some((point) => getValue(point) > 0));
  const lines = nonzeroSeries.map(({ className, getValue }) => {
    const commands = points.map((point, index) => {
      if (Number.isNaN(getValue(point))) return "";
      const position = `${PLOT.right - ((endMs - point.time_ms) / windowMs) * (PLOT.right - PLOT.left)} ${computeY(getValue(point))}`;
      return index === 0 || Number.isNaN(getValue(points[index - 1])) ? `M${position}h0` : `L${position}`;
    });
    return createShape("path", { class: className, d: commands.join("") });
  });
  const legend = series.map(({ label, className, getValue }) => {
    const value = latest ? getValue(latest) : NaN;
    return createElement(
      "span",
      {},
      ...createLegendEntry(className, label, Number.isNaN(value) ? "–" : scale.format(value)),
    );
  });
  return [
    createShape(
      "svg",
      { class: "chart", viewBox: `0 0 ${PLOT.right + 2} ${PLOT.bottom + 18}`, "aria-hidden": "true" },
      ...grid,
      ...lines,
      createShape("text", { x: PLOT.left, y: PLOT.bottom + 15 }, `${formatDuration(windowMs / 1000)} ago`),
      createShape("text", { x: PLOT.right, y: PLOT.bottom + 15, "text-anchor": "end" }, "now"),
    ),
    createElement("div", { class: "legend" }, ...legend),
  ];
}

/** @type {(points: TrafficPoint[], silentNodeCount: number) => void} */
export function renderTraffic(points, silentNodeCount) {
  const latest = points.at(-1);
  const bandwidth = latest && `${formatBytes(latest.received_bytes)}/s in, ${formatBytes(latest.sent_bytes)}/s out`;
  updateContent(
    "bandwidth",
    silentNodeCount > 0 ? createBadge("attention", `nodes not counted: ${silentNodeCount}`) : bandwidth,
  );
  updateContent("request-chart", ...createChart(points, RATE_SERIES, createRateScale));
  updateContent("latency-chart", ...createChart(points, LATENCY_SERIES, createLatencyScale));
}
