const SESSION_KEY = "ringstore-session";

const EXPIRY_KEY = "ringstore-session-expired";

/** Reports, once, whether the console has refused the previous session of this tab. */
export function consumeSessionExpiry() {
  const hasExpired = sessionStorage.getItem(EXPIRY_KEY) !== null;
  sessionStorage.removeItem(EXPIRY_KEY);
  return hasExpired;
}

export const hasSession = () => sessionStorage.getItem(SESSION_KEY) !== null;

/** Reloads the page, which discards all that it has shown. */
function discardSession() {
  sessionStorage.removeItem(SESSION_KEY);
  location.reload();
}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
export async function sendRequest(path, options) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(SESSION_KEY) ?? ""}` };
  const response = await fetch(`api/${path}`, { ...options, headers });
  if (response.ok) return response.json();
  if (response.status === 401 && hasSession() && path !== "session") {
    sessionStorage.setItem(EXPIRY_KEY, "true");
    discardSession();
  }
  const failure = await response.json().catch(() => ({ error: `status=${response.status}` }));
  throw new Error(failure.error, { cause: response.status });
}

/**
 * @template {keyof Documents} Path
 * @param {Path} path
 * @param {Record<string, string>} [parameters]
 * @param {AbortSignal} [signal]
 * @returns {Promise<Documents[Path]>}
 */
export function fetchDocument(path, parameters, signal) {
  return sendRequest(`${path}?${new URLSearchParams(parameters)}`, { signal });
}

/** @param {string} credential The token or a login code. */
export async function openSession(credential) {
  const { session } = await sendRequest("session", { method: "POST", body: JSON.stringify({ credential }) });
  sessionStorage.setItem(SESSION_KEY, session);
}

export function closeSession() {
  const request = sendRequest("session", { method: "DELETE" });
  // A refresh that the console refuses from now on is no expiry.
  sessionStorage.removeItem(SESSION_KEY);
  request.then(discardSession, discardSession);
}
