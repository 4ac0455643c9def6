// The messages that left a queue or an exchange without an acknowledgement.

import { api } from "./api.js";
import { $, card, count, h, moment, number, placed, show, spelled, table } from "./common.js";
import { wrapped } from "./list.js";
import { queueAddress } from "./queues.js";

const TYPING_MS = 200;

/** @typedef {{user: string, connection?: string, user_provided_name?: string}} Client */
/** @typedef {{complete_since?: string, left_out: string[], has_more: boolean}} Coverage */
/**
 * @typedef {object} Drop
 * @property {string} vhost
 * @property {"queue" | "exchange"} kind
 * @property {string} name
 * @property {string} reason
 * @property {string} explanation
 * @property {number} dropped
 * @property {number} dead_lettered
 * @property {number} refused
 * @property {string} first
 * @property {string} last
 * @property {Client} [client]
 * @property {string} [routing_key]
 */

/** @type {(client?: Client) => unknown} */
export function who(client) {
  if (!client) return "";
  if (!client.user) return h("span.quiet", "an administrator over HTTP, or Drover itself");
  const where = client.connection ? ` at ${client.connection.split(" -> ")[0]}` : " over HTTP";
  return wrapped(h("b", spelled(client.user)), h("span.quiet", where), client.user_provided_name && ` ${spelled(client.user_provided_name)}`);
}

/** @type {(coverage: Coverage) => unknown} */
export const lacking = ({ left_out: nodes }) =>
  nodes.length > 0 && h("p.notice.busy", `This lacks what was counted by ${nodes.join(", ")} (down, silent or on an older release).`);

/** @type {(n: number, tone?: string) => unknown} */
const unlessZero = (n, tone = "") => (n ? h(`b.toned.${tone}`, number(n)) : "");

/** @type {(d: Drop) => unknown} */
const place = (d) => wrapped(h("span.quiet", `${d.kind} `), d.kind === "queue" ? h("a", { href: queueAddress(d) }, spelled(d.name)) : spelled(d.name) || "(default)");

/** @type {(doc: Coverage & {drops: Drop[], waiting?: {vhost: string, name: string, messages_dlx: number}[]}, search?: string) => unknown[]} */
export const dropTable = (doc, search = "") => [
  lacking(doc),
  ...(doc.waiting ?? []).map((q) => h("p.notice.busy", h("a", { href: queueAddress(q) }, h("b", placed(q))),
    ` has ${count(q.messages_dlx, "dead letter")} to pass on. If they stay, their target is full, unavailable or missing.`)),
  doc.drops.length
    ? table(["Where", "Vhost", "Reason", "#Dropped", "#Dead-lettered", "#Refused", "First", "Last", "Last key", "Last client"], doc.drops.map((d) => [
      place(d), d.vhost, wrapped(h("b", d.reason), h("br"), h("span.quiet", d.explanation)),
      unlessZero(d.dropped, "bad"), unlessZero(d.dead_lettered), unlessZero(d.refused), moment(Date.parse(d.first)), moment(Date.parse(d.last)),
      d.routing_key === undefined ? "" : h("code", `"${spelled(d.routing_key)}"`), who(d.client),
    ]))
    : h("p", search ? `Nothing that was counted matches "${spelled(search)}"` : "No drop, dead letter or refusal was counted",
      doc.complete_since && ` since ${moment(Date.parse(doc.complete_since))}`, "."),
  h("p.quiet.footnote", doc.has_more && "These are only the latest and the largest: search for the others. ",
    doc.complete_since && `The counts are complete since ${moment(Date.parse(doc.complete_since))}, when a node last started, left or forgot old counts.`),
];

/** @type {(parent: HTMLElement) => () => Promise<void>} */
export function dropsPage(parent) {
  const rows = h("div.scroll", h("p.quiet", "Asking the nodes…"));
  const search = h("input", { type: "search", placeholder: "Search by name, key or reason", ariaLabel: "Search drops", autocomplete: "off" });
  let asked = 0, typing = 0;
  async function refresh() {
    const request = ++asked, vhost = /** @type {HTMLSelectElement} */ ($("vhost")).value, wanted = search.value;
    const doc = await api(`GET v1/drops?${new URLSearchParams({ vhost, search: wanted, limit: "50" })}`);
    if (request === asked) show(rows, dropTable(doc, wanted));
  }
  search.oninput = () => {
    clearTimeout(typing);
    typing = setTimeout(() => dispatchEvent(new Event("changed")), TYPING_MS);
  };
  parent.append(card("Messages that left without an acknowledgement",
    [search, h("span.quiet", "Dropped ones are gone. Dead-lettered ones were kept. Refused ones were returned or nacked.")], rows));
  return refresh;
}
