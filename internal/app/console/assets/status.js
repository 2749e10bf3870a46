import { createBadge, createCode, createElement, createFields, createNote, getElement, updateContent } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatRate, formatTime } from "./format.js";

/**
 * @param {Health | "unknown"} health
 * @param {string} summary
 * @param {Content[]} details
 */
function showVerdict(health, summary, details) {
  const heading = createElement("h2", {}, createElement("strong", {}, `${health === "ok" ? "OK" : health}: `), summary);
  updateContent(
    "verdict",
    createElement("div", { class: `panel ${health === "unknown" ? "critical" : health}` }, heading, ...details),
  );
  getElement("dashboard").classList.toggle("stale", health === "unknown");
}

/** @type {(status: ClusterStatus, summary: string) => void} */
export function renderVerdict(status, summary) {
  const findings = status.findings.map(({ severity, message, action }) => {
    const badge = severity === "ok" ? createBadge("neutral", "note") : createBadge(severity, severity);
    const advice = action.split("`").map((text, index) => (index % 2 ? createCode(text) : text));
    return createElement(
      "div",
      { class: "finding" },
      badge,
      createElement("p", {}, `${message}. `, createNote("Next: ", ...advice, ".")),
    );
  });
  showVerdict(status.health, summary, findings);
}

/** @type {(summary: string, error: string) => void} */
export function renderUnknownVerdict(summary, error) {
  showVerdict("unknown", summary, [createNote("The panels show the last known state."), error && createCode(error)]);
}

/** @type {(label: string, value: string, note: string, severity?: Severity | false) => HTMLElement} */
function createTotal(label, value, note, severity) {
  return createElement(
    "div",
    { class: `panel ${severity || ""}` },
    createNote(label),
    createElement("strong", {}, value),
    createNote(note),
  );
}

/** @type {(status: ClusterStatus, traffic: TrafficPoint | undefined) => void} */
export function renderTotals(status, traffic) {
  const { nodes_up: upCount, nodes_down: downCount } = status;
  const { degraded_objects: degradedCount, lost_objects: lostCount } = status.statistics;
  const unconfirmedCount = Math.max(status.statistics.scanning_partitions, status.redundancy.unsurveyed_partitions);
  const isEstimated = status.redundancy.degraded_objects_estimated;
  const controllers = status.controllers ?? [];
  const voterCount = controllers.filter((controller) => controller.reachable && controller.voter).length;
  const { used_bytes: usedBytes, capacity_bytes: capacityBytes } = status.space;
  const requestRate = traffic?.classes.reduce((sum, { requests }) => sum + requests, 0) ?? 0;
  const errorRate = traffic?.server_errors ?? 0;
  updateContent("cluster-name", `cluster ${status.cluster_id}`);
  updateContent(
    "totals",
    createTotal("Nodes up", `${upCount} of ${upCount + downCount}`, `${downCount} down`, downCount > 0 && "degraded"),
    createTotal(
      "Controllers voting",
      `${voterCount} of ${controllers.length}`,
      `the leader has ID ${status.leader_id}`,
      voterCount < controllers.length && "attention",
    ),
    createTotal(
      "Degraded objects",
      `${isEstimated ? "≈ " : unconfirmedCount > 0 ? "≥ " : ""}${formatCount(degradedCount)}`,
      unconfirmedCount > 0
        ? `${formatCount(lostCount)} lost, ${formatCount(unconfirmedCount)} partitions not surveyed`
        : `${isEstimated ? "estimated" : "found by repair"}, ${formatCount(lostCount)} lost`,
      lostCount > 0 ? "critical" : degradedCount + unconfirmedCount > 0 && "degraded",
    ),
    createTotal("Space used", formatBytes(usedBytes), `of ${formatBytes(capacityBytes)}`),
    createTotal(
      "Requests",
      traffic ? `${formatRate(requestRate)}/s` : "–",
      `${formatRate(errorRate)} server errors/s`,
      errorRate > 0 && "degraded",
    ),
    createTotal("Ring epoch", formatCount(status.ring_epoch), `${formatTime(status.reference_time_ms)} UTC`),
  );
}

/** @type {(status: ClusterStatus, rebalance: Rebalance, drains: Drain[]) => void} */
export function renderRebalance(status, { finished, remaining, partitions_per_second: rate }, drains) {
  let badge = remaining > 0 ? createBadge("moving", "running") : createBadge("ok", "idle");
  if (remaining === 0 && drains.some((drain) => !drain.done)) badge = createBadge("moving", "draining");
  if (status.moves_held) badge = createBadge("attention", "held by an abort");
  const isMoving = rate > 0 && status.moving_partitions > 0;
  const progress =
    remaining > 0
      ? `${formatCount(finished)} of ${formatCount(finished + remaining)} partitions moved since the console first saw these moves`
      : "no partition has to move";
  updateContent(
    "rebalance",
    createElement("header", {}, createElement("h2", {}, "Rebalance"), badge, createNote(progress)),
    createElement("progress", { value: finished, max: Math.max(finished + remaining, 1), "aria-label": "Rebalance" }),
    createFields({
      Remaining: formatCount(remaining),
      "In transfer": formatCount(status.joint_partitions),
      ...(status.moves_held && { Held: formatCount(status.held_partitions) }),
      Rate: isMoving ? `${formatRate(rate * 60)}/min` : "–",
      "Time left": isMoving && !status.moves_held ? formatDuration(remaining / rate) : "–",
    }),
    ...drains.map((drain) => createElement("p", {}, createCode(drain.message))),
  );
}
