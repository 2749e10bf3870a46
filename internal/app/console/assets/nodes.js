import {
  createElement,
  createFields,
  createBadge,
  createNote,
  createTable,
  getElement,
  handleClicks,
  showDetails,
  updateContent,
} from "./dom.js";
import { formatBytes, formatCount } from "./format.js";

/** In a larger cluster, a node that is up is a square without a label. */
const MAX_LABELLED_NODE_COUNT = 30;

/** @type {NodeStatus[]} */
let latestNodes = [];

/** @param {DeviceStatus[]} devices */
export function sumUsage(devices) {
  return {
    usedBytes: devices.reduce((sum, device) => sum + device.used_bytes, 0),
    capacityBytes: devices.reduce((sum, device) => sum + device.capacity_bytes, 0),
  };
}

/** @param {DeviceStatus} device */
const isNeeded = (device) => !device.removed || device.partitions > 0;

/** @type {(node: NodeStatus) => [Severity, string]} */
function classifyNode(node) {
  if (node.down) return ["critical", "down"];
  if (node.safe_to_switch_off) return ["neutral", "drained"];
  if (node.devices.some((device) => device.offline && isNeeded(device))) return ["degraded", "device offline"];
  if (!node.has_heartbeat) return ["attention", "no heartbeat"];
  if (node.statistics.recovering_partitions > 0) return ["degraded", "recovering"];
  if (node.devices.some((device) => device.removed && !device.drained && !device.offline))
    return ["moving", "draining"];
  return ["ok", "up"];
}

/** @type {(node: NodeStatus, hasLabel: boolean) => HTMLElement} */
function createNodeButton(node, hasLabel) {
  const [severity, state] = classifyNode(node);
  const { usedBytes, capacityBytes } = sumUsage(node.devices);
  const title = `${node.name}: ${state}, ${formatBytes(usedBytes)} of ${formatBytes(capacityBytes)}`;
  const label = [
    createElement("strong", {}, node.name),
    createElement("span", {}, severity === "ok" ? formatBytes(usedBytes) : state),
    createElement("progress", { value: usedBytes, max: Math.max(capacityBytes, 1) }),
  ];
  return createElement("button", { class: `node ${severity}`, value: node.id, title }, ...(hasLabel ? label : []));
}

/** @type {(zone: string, nodes: NodeStatus[]) => HTMLElement} */
function createZone(zone, nodes) {
  const isLarge = latestNodes.length > MAX_LABELLED_NODE_COUNT;
  const { labelled, compact } = Object.groupBy(nodes, (node) =>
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
  updateContent("zones", ...zones.map(([zone, members]) => createZone(zone, members)));
}

/** @param {DeviceStatus} device */
function listDeviceCells(device) {
  const flags = /** @type {const} */ (["offline", "out", "removed", "drained"]).filter((flag) => device[flag]);
  const usage =
    device.capacity_bytes > 0
      ? `${formatBytes(device.used_bytes)} of ${formatBytes(device.capacity_bytes)}`
      : "unknown";
  return [device.name, device.weight, formatCount(device.partitions), usage, flags.join(", ") || "–"];
}

export function initializeNodes() {
  handleClicks(getElement("zones"), (id) => {
    const node = latestNodes.find((candidate) => candidate.id === Number(id));
    if (!node) return;
    showDetails(`Node ${node.name}`, [
      createFields({
        State: createBadge(...classifyNode(node)),
        Address: node.address,
        Zone: node.zone || "–",
        "Recovering partitions": formatCount(node.statistics.recovering_partitions),
      }),
      createTable(["Device", "Weight", "Partitions", "Space", "Flags"], node.devices.map(listDeviceCells)),
    ]);
  });
}
