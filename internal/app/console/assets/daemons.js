import { fetchDocument } from "./api.js";
import {
  createBadge,
  createCode,
  createElement,
  createFields,
  createTable,
  describeError,
  getElement,
  handleClicks,
  showDetails,
  updateContent,
} from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

/** A running daemon polls its node several times within this period. */
const SILENCE_TIMEOUT_MS = 30000;

/** @type {Daemon[]} */
let latestDaemons = [];
let referenceTimeMs = 0;

/** @param {number} timeMs */
const formatAge = (timeMs) => (timeMs === 0 ? "–" : `${formatDuration((referenceTimeMs - timeMs) / 1000)} ago`);

/** @param {Daemon} entry */
const isPolling = (entry) => referenceTimeMs - entry.daemon_seen_at_ms <= SILENCE_TIMEOUT_MS;

/** @type {(entry: Daemon) => [Severity, string]} */
function classifyDaemon(entry) {
  if (entry.error) return ["critical", "node silent"];
  if (!isPolling(entry)) return ["degraded", "not polling"];
  return entry.daemon.jobs?.some((job) => job.last_error) ? ["attention", "retrying"] : ["ok", "running"];
}

/** @param {Daemon} entry */
function listDaemonCells(entry) {
  const { node, daemon, counts, error } = entry;
  return [
    createElement("button", { class: "link", value: node }, node),
    createBadge(...classifyDaemon(entry)),
    daemon.ring_epoch || "–",
    formatAge(Math.max(0, ...(daemon.jobs ?? []).map((job) => job.last_pass_at_ms))),
    ...["trashed", "removed", "refused"].map((action) => (error ? "–" : formatCount(counts?.[action] ?? 0))),
  ];
}

/** @param {ClusterStatus} status */
export async function refreshDaemons(status) {
  try {
    latestDaemons = await fetchDocument("daemons");
  } catch (error) {
    updateContent("daemon-summary", createElement("span", { class: "error" }, describeError(error)));
    return;
  }
  referenceTimeMs = status.reference_time_ms;
  latestDaemons.sort((a, b) => Number(isPolling(a)) - Number(isPolling(b)));
  const pollingCount = latestDaemons.filter(isPolling).length;
  updateContent("daemon-summary", `${pollingCount} of ${latestDaemons.length} polling`);
  updateContent(
    "daemons",
    createTable(
      ["Node", "State", "Epoch", "Last pass", "Trashed", "Removed", "Refused"],
      latestDaemons.map(listDaemonCells),
    ),
  );
}

export function initializeDaemons() {
  handleClicks(getElement("daemons"), (node) => {
    const entry = latestDaemons.find((candidate) => candidate.node === node);
    if (!entry) return;
    const { ring_epoch: epoch, lease_token: leaseToken, jobs } = entry.daemon;
    jobs?.sort((a, b) => a.role.localeCompare(b.role) || a.job.localeCompare(b.job));
    const rows = (jobs ?? []).map((job) => [
      job.role,
      job.job,
      formatAge(job.last_pass_at_ms),
      formatCount(job.passes),
      formatCount(job.removed),
      job.last_error ? createCode(job.last_error) : "–",
    ]);
    showDetails(`Daemon of ${node}`, [
      createFields({
        State: createBadge(...classifyDaemon(entry)),
        "Ring epoch": epoch || "–",
        "Lease token": leaseToken || "–",
        "Last poll": formatAge(entry.daemon_seen_at_ms),
      }),
      entry.error
        ? createCode(entry.error)
        : createTable(["Role", "Job", "Last pass", "Passes", "Removed", "Last error"], rows),
    ]);
  });
}
