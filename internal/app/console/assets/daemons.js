import { fetchDocument } from "./api.js";
import { getReferenceTimeMs, getStatus, isStatusStale } from "./cluster.js";
import {
  createBadge,
  createCode,
  createElement,
  createFields,
  createPlaceholder,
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
const QUERY_TIMEOUT_MS = 30000;

/** @type {Daemon[]} */
let latestDaemons = [];
/** The reference time of latestDaemons. */
let fetchedAtMs = 0;
/** The error of the latest query. */
let queryError = "";

/** @param {number} timeMs */
const formatAge = (timeMs) => (timeMs === 0 ? "–" : `${formatDuration((getReferenceTimeMs() - timeMs) / 1000)} ago`);

/**
 * Returns what the node has told the controllers about its daemon, unless that is stale.
 * @param {Daemon} entry
 */
function findRepairState(entry) {
  return isStatusStale() ? undefined : getStatus()?.nodes?.findLast((node) => node.name === entry.node)?.repair;
}

/** @type {(entry: Daemon) => [Severity, string]} */
function classifyDaemon(entry) {
  if (queryError) return ["neutral", "unknown"];
  if (entry.error) return ["critical", "node silent"];
  const repair = findRepairState(entry);
  if (repair?.unserved_daemon_roles?.length) return ["degraded", "silent"];
  if (repair?.silent_daemon_roles?.length) return ["attention", "taken over"];
  if (fetchedAtMs - entry.daemon_seen_at_ms > SILENCE_TIMEOUT_MS) return ["degraded", "silent"];
  return entry.daemon.jobs?.some((job) => job.last_error) ? ["attention", "retrying"] : ["ok", "running"];
}

/** @param {Daemon} entry */
const isPolling = (entry) => ["running", "retrying"].includes(classifyDaemon(entry)[1]);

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

export function renderDaemons() {
  if (queryError) updateContent("daemon-summary", createElement("span", { class: "error" }, queryError));
  if (latestDaemons.length === 0) return;
  const pollingCount = latestDaemons.filter(isPolling).length;
  if (!queryError) updateContent("daemon-summary", `${pollingCount} of ${latestDaemons.length} polling`);
  const rows = latestDaemons.toSorted((a, b) => Number(isPolling(a)) - Number(isPolling(b))).map(listDaemonCells);
  updateContent("daemons", createTable(["Node", "State", "Epoch", "Last pass", "Trashed", "Removed", "Refused"], rows));
}

export async function refreshDaemons() {
  try {
    const requestedAtMs = getReferenceTimeMs();
    latestDaemons = await fetchDocument("daemons", {}, AbortSignal.timeout(QUERY_TIMEOUT_MS));
    fetchedAtMs = requestedAtMs;
    queryError = "";
  } catch (error) {
    queryError = describeError(error);
  }
  renderDaemons();
}

/** @param {string} node */
function describeDaemon(node) {
  const entry = latestDaemons.find((candidate) => candidate.node === node);
  if (!entry) return [createPlaceholder("The node has left the cluster.")];
  const { ring_epoch: epoch, lease_token: leaseToken, jobs } = entry.daemon;
  const { silent_daemon_roles: silentRoles, unserved_daemon_roles: unservedRoles } = findRepairState(entry) ?? {};
  jobs?.sort((a, b) => a.role.localeCompare(b.role) || a.job.localeCompare(b.job));
  const rows = (jobs ?? []).map((job) => [
    job.role,
    job.job,
    formatAge(job.last_pass_at_ms),
    formatCount(job.passes),
    formatCount(job.removed),
    job.last_error ? createCode(job.last_error) : "–",
  ]);
  return [
    createFields({
      State: createBadge(...classifyDaemon(entry)),
      "Ring epoch": epoch || "–",
      "Lease token": leaseToken || "–",
      "Last poll": formatAge(entry.daemon_seen_at_ms),
      ...(silentRoles && { "Silent roles": silentRoles.join(", ") }),
      ...(unservedRoles && { "Roles that no daemon has taken over": unservedRoles.join(", ") }),
    }),
    entry.error
      ? createCode(entry.error)
      : createTable(["Role", "Job", "Last pass", "Passes", "Removed", "Last error"], rows),
  ];
}

export function initializeDaemons() {
  handleClicks(getElement("daemons"), (node) => showDetails(`Daemon of ${node}`, () => describeDaemon(node)));
}
