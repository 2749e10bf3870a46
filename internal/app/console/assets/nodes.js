import { fetchDocument } from "./api.js";
import {
  createElement,
  createFields,
  createBadge,
  createNote,
  createPlaceholder,
  createTable,
  describeError,
  getElement,
  handleClicks,
  showDetails,
  updateContent,
} from "./dom.js";
import { formatBytes, formatCount } from "./format.js";
import { describeAffectedPartitions } from "./partitions.js";

/** In a larger cluster, a node that is up is a square without a label. */
const MAX_LABELLED_NODE_COUNT = 30;

/** @type {NodeStatus[]} */
let latestNodes = [];

/** @param {DeviceStatus[]} devices */
function sumUsage(devices) {
  return {
    usedBytes: devices.reduce((sum, device) => sum + device.used_bytes, 0),
    capacityBytes: devices.reduce((sum, device) => sum + device.capacity_bytes, 0),
  };
}

/** @param {DeviceStatus} device */
const isNeeded = (device) => !device.removed || device.partitions > 0;

/** @type {(node: NodeStatus) => [Severity, string]} */
function classifyNode(node) {
  if (node.unreachable) return ["critical", "unreachable"];
  if (node.down) return ["critical", "down"];
  if (node.safe_to_switch_off) return ["neutral", "drained"];
  if (node.devices.some((device) => device.offline && isNeeded(device))) return ["degraded", "device offline"];
  if (!node.has_heartbeat) return ["attention", "no heartbeat"];
  if (node.unreachable_peers?.length) return ["degraded", "links down"];
  if (node.statistics.recovering_partitions > 0) return ["degraded", "recovering"];
  if (node.awaits_approval) return ["attention", "awaits approval"];
  if (node.repair.unserved_daemon_roles?.length) return ["attention", "daemon silent"];
  if (node.slowness?.length) return ["attention", `slow ${node.slowness[0].cause}`];
  if (node.devices.some((device) => device.removed && !device.drained && !device.offline))
    return ["moving", "draining"];
  if (node.devices.every((device) => device.drained)) return ["moving", "draining"];
  return ["ok", "up"];
}

/** @type {Severity[]} */
const UNHEALTHY_SEVERITIES = ["critical", "degraded", "attention"];

/**
 * Returns 0 for the most severe state, and -1 for a healthy node.
 * @param {NodeStatus} node
 */
const rankNode = (node) => UNHEALTHY_SEVERITIES.indexOf(classifyNode(node)[0]);

/** @type {(node: NodeStatus, hasLabel: boolean) => HTMLElement} */
function createNodeButton(node, hasLabel) {
  const [severity, state] = classifyNode(node);
  const { usedBytes, capacityBytes } = sumUsage(node.devices);
  const title = `${node.name}: ${state}, ${formatBytes(usedBytes)} of ${formatBytes(capacityBytes)}`;
  const label = [
    createElement("strong", {}, node.name),
    createElement("span", {}, severity === "ok" ? formatBytes(usedBytes) : state),
    rankNode(node) >= 0 && node.zone && createElement("small", { class: "note" }, node.zone),
    createElement("progress", { value: usedBytes, max: Math.max(capacityBytes, 1) }),
  ];
  return createElement("button", { class: `node ${severity}`, value: node.id, title }, ...(hasLabel ? label : []));
}

/** @type {(zone: string, nodes: NodeStatus[]) => HTMLElement} */
function createZone(zone, nodes) {
  const isLarge = latestNodes.length > MAX_LABELLED_NODE_COUNT;
  const healthyNodes = nodes.filter((node) => rankNode(node) < 0);
  const { labelled, compact } = Object.groupBy(healthyNodes, (node) =>
    isLarge && classifyNode(node)[0] === "ok" ? "compact" : "labelled",
  );
  const upCount = nodes.filter((node) => !node.down).length;
  return createElement(
    "div",
    { class: "zone" },
    createElement(
      "header",
      {},
      createElement("h3", {}, zone || "No zone"),
      createNote(`${upCount} of ${nodes.length} up`),
    ),
    labelled && createElement("div", { class: "nodes" }, ...labelled.map((node) => createNodeButton(node, true))),
    compact &&
      createElement("div", { class: "nodes compact" }, ...compact.map((node) => createNodeButton(node, false))),
  );
}

/** @param {NodeStatus[]} nodes */
export function renderNodes(nodes) {
  latestNodes = nodes.filter((node) => !node.down || node.devices.some(isNeeded));
  const zones = [...Map.groupBy(latestNodes, (node) => node.zone)].sort(([a], [b]) =>
    a.localeCompare(b, "en", { numeric: true }),
  );
  const unhealthyNodes = latestNodes.filter((node) => rankNode(node) >= 0).sort((a, b) => rankNode(a) - rankNode(b));
  updateContent(
    "zones",
    unhealthyNodes.length > 0 &&
      createElement(
        "div",
        { class: "zone" },
        createElement("header", {}, createElement("h3", {}, "Unhealthy")),
        createElement("div", { class: "nodes" }, ...unhealthyNodes.map((node) => createNodeButton(node, true))),
      ),
    ...zones.map(([zone, members]) => createZone(zone, members)),
  );
}

/** @param {DeviceStatus} device */
function listDeviceCells(device) {
  const flags = /** @type {const} */ (["offline", "declared_lost", "out", "removed", "drained"])
    .filter((flag) => device[flag])
    .map((flag) => flag.replace("_", " "));
  const usage =
    device.capacity_bytes > 0
      ? `${formatBytes(device.used_bytes)} of ${formatBytes(device.capacity_bytes)}`
      : "unknown";
  return [
    device.name,
    device.weight,
    formatCount(device.partitions),
    usage,
    formatCount(device.corrupt_copies),
    flags.join(", ") || "–",
  ];
}

/** @type {(node: NodeStatus, slowness: Slowness) => string} */
function describeSlowness(node, slowness) {
  const name = node.devices.find((device) => device.id === slowness.device)?.name ?? "";
  const [delay, peerDelay] = [slowness.delay_ns, slowness.peer_delay_ns].map((value) => (value / 1e6).toFixed(1));
  return `${slowness.cause} ${name} ${delay} ms, its peers ${peerDelay} ms`;
}

/** @param {number} id */
async function describeNode(id) {
  const affected = await fetchDocument("node/partitions", { id: String(id) }).then(
    describeAffectedPartitions,
    (error) => [createPlaceholder(`The affected partitions are unknown: ${describeError(error)}`)],
  );
  const node = latestNodes.find((candidate) => candidate.id === id);
  if (!node) return [createPlaceholder("The node has left the cluster.")];
  return [
    createFields({
      State: createBadge(...classifyNode(node)),
      Address: node.address,
      Zone: node.zone || "–",
      "Recovering partitions": formatCount(node.statistics.recovering_partitions),
      ...(node.unreachable_peers && { "Cannot reach": node.unreachable_peers.join(", ") }),
      ...(node.slowness && { Slow: node.slowness.map((slowness) => describeSlowness(node, slowness)).join("; ") }),
    }),
    createTable(
      ["Device", "Weight", "Partitions", "Space", "Corrupt copies", "Flags"],
      node.devices.map(listDeviceCells),
    ),
    ...affected,
  ];
}

export function initializeNodes() {
  handleClicks(getElement("zones"), (id) => {
    const node = latestNodes.find((candidate) => candidate.id === Number(id));
    if (node) showDetails(`Node ${node.name}`, () => describeNode(node.id));
  });
}
