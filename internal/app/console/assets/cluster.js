// The latest status, for the panels that refresh on their own.

/** @type {ClusterStatus | undefined} */
let latestStatus;
let isStale = true;
let sampledAtMs = -Infinity;

/**
 * @param {Overview | undefined} overview Undefined if the console did not answer.
 * @param {number} requestedAtMs The value of performance.now() before the request.
 */
export function storeOverview(overview, requestedAtMs) {
  isStale = overview?.stale ?? true;
  if (!overview?.status) return;
  latestStatus = overview.status;
  sampledAtMs = requestedAtMs - overview.status_age_ms;
}

export const getStatus = () => latestStatus;

export const isStatusStale = () => isStale;

/** @param {number} timeMs A value of performance.now(). */
export const isStatusNewerThan = (timeMs) => sampledAtMs > timeMs;

/** Keeps advancing while the controllers do not answer. The browser's wall clock may be wrong. */
export const getReferenceTimeMs = () =>
  latestStatus ? latestStatus.reference_time_ms + performance.now() - sampledAtMs : Date.now();
