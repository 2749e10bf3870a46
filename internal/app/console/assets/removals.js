import { fetchDocument, sendRequest } from "./api.js";
import { getReferenceTimeMs, getStatus, isStatusNewerThan } from "./cluster.js";
import {
  createBadge,
  createCode,
  createElement,
  createNote,
  createFields,
  createPlaceholder,
  createTable,
  describeError,
  getElement,
  handleSubmissions,
  loadContent,
  openDialog,
  updateContent,
} from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatTime } from "./format.js";
import { REASON_DESCRIPTIONS } from "./reasons.js";

/** The number of newest entries that the console returns. */
const LOG_LIMIT = 100;

/** An error stays at least this long, unless the change takes effect. */
const MIN_ERROR_DURATION_MS = 10000;

/**
 * The latest request to pause or resume, until a status supersedes it. endedAtMs is a value of performance.now().
 * @type {{pauses: boolean, endedAtMs?: number, error?: string} | undefined}
 */
let latestChange;

/** @type {Partial<Record<string, Severity>>} */
const SEVERITIES = {
  refused: "degraded",
  quarantined: "critical",
  unknown: "attention",
  trashed: "moving",
  restored: "ok",
  rebuilt: "ok",
};

/** @param {ClusterStatus} status */
function discardSupersededChange(status) {
  if (latestChange?.endedAtMs === undefined) return;
  const { pauses, endedAtMs, error } = latestChange;
  const delayMs = error && status.removals_paused !== pauses ? MIN_ERROR_DURATION_MS : 0;
  if (isStatusNewerThan(endedAtMs + delayMs)) latestChange = undefined;
}

/** @param {TransitionBacklog} backlog */
function describeTransitions({ versions, bytes, remaining_seconds: remainingSeconds }) {
  if (versions === 0) return "none";
  const estimate = remainingSeconds > 0 ? `, about ${formatDuration(remainingSeconds)} remaining` : "";
  return `${formatCount(versions)} versions with ${formatBytes(bytes)}${estimate}`;
}

export function renderRemovalControls() {
  const status = getStatus();
  if (!status) return;
  discardSupersededChange(status);
  const isPending = latestChange !== undefined && latestChange.endedAtMs === undefined;
  const isPaused = latestChange && !isPending && !latestChange.error ? latestChange.pauses : status.removals_paused;
  for (const id of ["pause", "resume"]) {
    getElement(id).hidden = isPaused === (id === "pause");
    getElement(id).toggleAttribute("disabled", isPending);
  }
  let badge = isPaused ? createBadge("attention", "paused") : createBadge("ok", "running");
  if (status.fork_evidence || status.state_disputed) badge = createBadge("critical", "halted");
  if (isPending) badge = createBadge("moving", latestChange?.pauses ? "pausing…" : "resuming…");
  updateContent("removal-state", badge);
  updateContent("control-error", latestChange?.error);
  const trippedCount = status.tripped_tenants?.length ?? 0;
  updateContent(
    "breakers",
    createFields({
      "Cluster breaker": status.cluster_breaker_tripped ? createBadge("critical", "tripped") : "not tripped",
      "Tenant breakers": trippedCount > 0 ? createBadge("critical", `${trippedCount} tripped`) : "none tripped",
      "Refused requests": formatCount(status.refused_removals),
      "Due transitions": describeTransitions(status.statistics.transitions),
    }),
  );
}

/** @param {"pause" | "resume"} change */
async function changeRemovals(change) {
  const pauses = change === "pause";
  latestChange = { pauses };
  renderRemovalControls();
  const error = await sendRequest(`removals/${change}`, { method: "POST" }).then(
    () => undefined,
    (failure) =>
      `The request to ${change} was ${failure.cause === 403 ? "refused" : "not confirmed"}: ${describeError(failure)}`,
  );
  latestChange = { pauses, endedAtMs: performance.now(), error };
  renderRemovalControls();
}

/** @param {RemovalEntry} entry */
function listEntryCells(entry) {
  const facts = {
    epoch: entry.ring_epoch,
    lease: entry.lease_token,
    partition: entry.partition,
    blob: entry.blob,
    version: entry.evidence_version,
  };
  const evidence = Object.entries(facts).flatMap(([name, value]) => (value ? [`${name}=${value}`] : []));
  return [
    formatTime(entry.time),
    entry.node,
    createBadge(SEVERITIES[entry.action] ?? "neutral", entry.action),
    createElement("p", {}, REASON_DESCRIPTIONS[entry.reason], " ", createNote(`(${entry.reason})`)),
    entry.bucket ? createCode(`${entry.bucket}/${entry.key ?? ""}`) : "–",
    createCode([evidence.join(" "), entry.detail].filter(Boolean).join(": ")),
  ];
}

/** @param {RemovalLog} log */
function describeLog({
  entries,
  silent_nodes: silentNodes,
  complete_since: completeSince,
  unsearched_buckets: unsearchedCount,
}) {
  const silence = silentNodes.length > 3 ? `${silentNodes.length} nodes` : silentNodes.join(", ");
  updateContent(
    "log-summary",
    `as of ${formatTime(getReferenceTimeMs())} UTC`,
    completeSince !== null && `, complete since ${formatTime(completeSince)}`,
    silence && `, without ${silence}`,
    unsearchedCount > 0 && `, without the ${formatCount(unsearchedCount)} oldest buckets of this name`,
    entries.length >= LOG_LIMIT && `, only the newest ${LOG_LIMIT} entries`,
  );
  if (entries.length === 0) {
    return [createPlaceholder(silence ? `No entry was found, but ${silence} did not answer.` : "No entry matches.")];
  }
  return [
    createTable(
      ["Time (UTC)", "Node", "Action", "Reason", "Object", "Evidence"],
      entries.toReversed().map(listEntryCells),
    ),
  ];
}

export function initializeRemovals() {
  getElement("pause").addEventListener("click", () => changeRemovals("pause"));
  getElement("resume").addEventListener("click", () => openDialog("resume-dialog"));
  getElement("confirm-resume").addEventListener("click", () => changeRemovals("resume"));
  // A query makes every node read its whole log, so it does not repeat on a timer.
  const form = handleSubmissions("log-form", (fields) => {
    updateContent("log-summary");
    return loadContent("removal-log", fetchDocument("removals/log", fields).then(describeLog));
  });
  form.querySelector("select")?.addEventListener("change", () => form.requestSubmit());
  form.requestSubmit();
}
