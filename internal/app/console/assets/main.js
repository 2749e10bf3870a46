import { closeSession, fetchDocument, hasSession, openSession } from "./api.js";
import { initializeDaemons, refreshDaemons } from "./daemons.js";
import { describeError, getElement, handleSubmissions, updateContent } from "./dom.js";
import { initializeLocator } from "./locate.js";
import { initializeNodes, renderNodes } from "./nodes.js";
import { initializePartitions, renderRings } from "./partitions.js";
import { initializeRemovals, renderRemovalControls } from "./removals.js";
import { renderRebalance, renderTotals, renderUnknownVerdict, renderVerdict } from "./status.js";
import { renderTraffic } from "./traffic.js";

const OVERVIEW_INTERVAL_MS = 2000;
const OVERVIEW_TIMEOUT_MS = 8000;
const DAEMON_INTERVAL_MS = 5000;

/** @type {ClusterStatus | undefined} */
let latestStatus;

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
  renderRebalance(status, overview.rebalance);
  renderRemovalControls(status);
  renderNodes(status.nodes ?? []);
  if (!latestStatus) repeatRefresh(() => refreshDaemons(latestStatus ?? status), DAEMON_INTERVAL_MS);
  latestStatus = status;
}

async function refreshOverview() {
  try {
    renderOverview(await fetchDocument("overview", {}, AbortSignal.timeout(OVERVIEW_TIMEOUT_MS)));
  } catch (error) {
    renderUnknownVerdict("the page cannot be refreshed.", describeError(error));
  }
}

function showDashboard() {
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

/** @param {string} credential */
function submitCredential(credential) {
  openSession(credential).then(showDashboard, (error) =>
    updateContent("login-error", `Login failed: ${describeError(error)}.`),
  );
}

function consumeLoginCode() {
  const code = new URLSearchParams(location.hash.slice(1)).get("code");
  history.replaceState(null, "", location.pathname);
  if (code && !hasSession()) submitCredential(code);
}

if (hasSession()) {
  showDashboard();
} else {
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  handleSubmissions("login", () => submitCredential(input.value)).hidden = false;
  input.focus();
}
addEventListener("hashchange", consumeLoginCode);
consumeLoginCode();
