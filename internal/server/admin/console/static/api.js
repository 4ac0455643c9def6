// Requests to the node.

import { parse, stringify } from "./json.js";
import { signOn } from "./signon.js";

const PATIENCE_MS = 35_000;

// The login is kept for this tab alone, and sent with every request, so any node behind a load balancer will do.
export const login = {
  /** @type {(user: string, password: string) => void} */
  save(user, password) {
    sessionStorage.login = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)));
  },
  exists: () => "login" in sessionStorage || signOn.exists(),
  forget: () => sessionStorage.clear(),
};

/** @typedef {{headers?: Record<string, string>, signal?: AbortSignal}} Options */
/** @typedef {Record<string, unknown>} Body */

/** With these options, a PUT is refused if its name is taken. */
export const IF_NEW = { headers: { "If-None-Match": "*" } };

/**
 * Makes a request such as "GET v1/status", and lets read take the answer. Throws an Error that a person can read.
 * @template T
 * @param {string} request
 * @param {Body | undefined} body
 * @param {Options} options
 * @param {(response: Response) => Promise<T>} read
 * @returns {Promise<T>}
 */
async function exchange(request, body, { headers, signal }, read) {
  const [method, path] = request.split(" ");
  const token = await signOn.token();
  const authorization = token ? `Bearer ${token}` : `Basic ${sessionStorage.login}`;
  let response, refusal;
  try {
    // Not relative to the page's own URL, which may hold a login that fetch refuses.
    response = await fetch(new URL(path, location.origin + location.pathname), {
      method, body: body && stringify(body), signal,
      headers: { "Content-Type": "application/json", Authorization: authorization, "X-Requested-With": "console", ...headers },
    });
    if (response.ok) return await read(response);
    refusal = await response.json().catch(() => null);
  } catch (cause) {
    const what = signal?.reason?.name === "AbortError" ? "You stopped it." : "This node does not answer. Any other node serves the same console.";
    const onlyReads = method === "GET" || /\/(peek|preview)$/.test(path);
    throw new Error(onlyReads ? what : `${what} Some or all of it may have been done.`, { cause });
  }
  if (refusal?.error === "not_authorized") dispatchEvent(new Event("refused")); // A permission that is missing has another code.
  const reason = response.headers.get("Drover-Reason")?.slice(1, -1) ?? refusal?.reason ?? `The node answered ${response.status}.`;
  throw Object.assign(new Error(reason), { status: response.status, warnings: refusal?.warnings });
}

/**
 * Calls the API.
 * @param {string} request
 * @param {Body} [body]
 * @param {Options} [options]
 * @returns {Promise<{doc: any, etag: string | null, leftOut: string | null, warning: string | null}>}
 */
export function call(request, body, { headers, signal } = {}) {
  const patience = AbortSignal.timeout(PATIENCE_MS);
  return exchange(request, body, { headers, signal: signal ? AbortSignal.any([signal, patience]) : patience }, async (response) => {
    const text = await response.text();
    const [etag, leftOut, warning] = ["ETag", "Drover-Left-Out", "Drover-Warning"].map((name) => response.headers.get(name));
    return { doc: text || request.startsWith("GET") ? parse(text) : null, etag, leftOut, warning };
  });
}

/** @type {(request: string, body?: Body, options?: Options) => Promise<any>} Calls the API, and returns only the document. */
export const api = async (request, body, options) => (await call(request, body, options)).doc;

/**
 * Calls the API for long work, which goes on until it is done or the signal stops it.
 * @param {string} request
 * @param {Body} body
 * @param {AbortSignal} signal
 * @param {(progress: any) => void} report is told of the node's latest report
 * @returns {Promise<any>}
 */
export async function follow(request, body, signal, report) {
  const last = await exchange(request, body, { signal, headers: { Accept: "application/x-ndjson" } }, async (response) => {
    const reader = (response.body ?? new ReadableStream()).pipeThrough(new TextDecoderStream()).getReader();
    for (let rest = ""; ;) {
      const { value, done } = await reader.read();
      if (done) throw new Error("The answer broke off.");
      const texts = (rest + value).split("\n");
      rest = texts.pop() ?? "";
      for (const line of texts.slice(-2).map(parse)) {
        if (!line.progress) return line;
        report(line.progress);
      }
    }
  });
  if (last.failed) throw new Error(last.failed.reason);
  return last.done;
}
