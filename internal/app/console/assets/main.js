import { closeSession, consumeSessionExpiry, fetchDocument, hasSession, openSession } from "./api.js";
import { getStatus, isStatusStale, storeOverview } from "./cluster.js";
import { initializeDaemons, refreshDaemons, renderDaemons } from "./daemons.js";
import { describeError, getElement, handleSubmissions, refreshDetails, updateContent } from "./dom.js";
import { initializeLocator } from "./locate.js";
import { initializeNodes, renderNodes } from "./nodes.js";
import { initializePartitions, renderRings } from "./partitions.js";
import { initializeRemovals, renderRemovalControls } from "./removals.js";
import { renderRebalance, renderTotals, renderUnknownVerdict, renderVerdict } from "./status.js";
import { renderTraffic } from "./traffic.js";

const OVERVIEW_INTERVAL_MS = 2000;
const OVERVIEW_TIMEOUT_MS = 8000;
const DAEMON_INTERVAL_MS = 5000;

/**
 * Calls refresh at once, and again after each interval while the tab is visible.
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMs
 */
async function repeatRefresh(refresh, intervalMs) {
  for (;;) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
    if (document.hidden)
      await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

/** @param {Overview} overview */
function renderOverview(overview) {
  const { status, traffic = [], rings = [] } = overview;
  renderTraffic(traffic, overview.silent_nodes);
  renderRings(rings);
  if (status && !overview.stale) renderVerdict(status, overview.summary);
  else renderUnknownVerdict("the controllers do not answer.", overview.error);
  if (!status) return;
  renderTotals(status, traffic.at(-1));
  renderRebalance(status, overview.rebalance, overview.stale ? [] : (overview.drains ?? []));
  renderNodes(status.nodes ?? []);
}

async function refreshOverview() {
  const requestedAtMs = performance.now();
  const hadStatus = getStatus() !== undefined;
  try {
    const overview = await fetchDocument("overview", {}, AbortSignal.timeout(OVERVIEW_TIMEOUT_MS));
    storeOverview(overview, requestedAtMs);
    renderOverview(overview);
  } catch (error) {
    storeOverview(undefined, requestedAtMs);
    renderUnknownVerdict("the page cannot be refreshed.", describeError(error));
  }
  if (!hadStatus && getStatus()) repeatRefresh(refreshDaemons, DAEMON_INTERVAL_MS);
  getElement("details-stale").hidden = !isStatusStale();
  renderRemovalControls();
  renderDaemons();
  refreshDetails();
}

function showDashboard() {
  if (!getElement("dashboard").hidden) return;
  getElement("login").remove();
  getElement("dashboard").hidden = getElement("logout").hidden = false;
  getElement("logout").addEventListener("click", closeSession);
  initializeNodes();
  initializePartitions();
  initializeDaemons();
  initializeLocator();
  initializeRemovals();
  repeatRefresh(refreshOverview, OVERVIEW_INTERVAL_MS);
}

/** @param {unknown} error */
function showLoginError(error) {
  if (!hasSession()) updateContent("login-error", `Login failed: ${describeError(error)}.`);
}

/** @param {string} credential */
function submitCredential(credential) {
  return openSession(credential).then(showDashboard, showLoginError);
}

/** A stored session may be that of an earlier console process, so a link replaces it. */
async function consumeLoginCode() {
  const code = new URLSearchParams(location.hash.slice(1)).get("code");
  history.replaceState(null, "", location.pathname);
  if (code) await submitCredential(code);
}

if (!hasSession()) {
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  handleSubmissions("login", () => submitCredential(input.value)).hidden = false;
  if (consumeSessionExpiry()) updateContent("login-error", "The session has ended. Log in again.");
  input.focus();
}
addEventListener("hashchange", consumeLoginCode);
consumeLoginCode().then(() => hasSession() && showDashboard());
