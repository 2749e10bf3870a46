import { fetchDocument, sendRequest } from "./api.js";
import {
  createBadge,
  createCode,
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
import { formatCount, formatTime } from "./format.js";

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
export function renderRemovalControls(status) {
  const trippedCount = status.tripped_tenants?.length ?? 0;
  getElement("pause").hidden = status.removals_paused;
  getElement("resume").hidden = !status.removals_paused;
  updateContent(
    "removal-state",
    status.removals_paused ? createBadge("attention", "paused") : createBadge("ok", "running"),
  );
  updateContent(
    "breakers",
    createFields({
      "Cluster breaker": status.cluster_breaker_tripped ? createBadge("critical", "tripped") : "not tripped",
      "Tenant breakers": trippedCount > 0 ? createBadge("critical", `${trippedCount} tripped`) : "none tripped",
      "Refused requests": formatCount(status.refused_removals),
    }),
  );
}

/** @param {"pause" | "resume"} change */
async function changeRemovals(change) {
  const button = /** @type {HTMLButtonElement} */ (getElement(change));
  button.disabled = true;
  updateContent("control-error");
  try {
    await sendRequest(`removals/${change}`, { method: "POST" });
  } catch (error) {
    updateContent("control-error", `The request to ${change} was not confirmed: ${describeError(error)}`);
  }
  button.disabled = false;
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
    entry.reason,
    entry.bucket ? createCode(`${entry.bucket}/${entry.key ?? ""}`) : "–",
    createCode([evidence.join(" "), entry.detail].filter(Boolean).join(": ")),
  ];
}

/** @param {RemovalLog} log */
function describeLog({ entries, silent_nodes: silentNodes }) {
  const silence = silentNodes.length > 3 ? `${silentNodes.length} nodes` : silentNodes.join(", ");
  updateContent("log-summary", `as of ${formatTime(Date.now())} UTC`, silence && `, without ${silence}`);
  if (entries.length === 0) return [createPlaceholder("No entry matches.")];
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
  const form = handleSubmissions("log-form", (fields) =>
    loadContent("removal-log", fetchDocument("removals/log", fields).then(describeLog)),
  );
  form.querySelector("select")?.addEventListener("change", () => form.requestSubmit());
  form.requestSubmit();
}
