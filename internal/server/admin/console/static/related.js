// Lists of what belongs to a policy or an exchange. Each can take a pass over a whole vhost, so they open in a dialog, which does not refresh.

import { h, named, number, pairs, placed, spelled } from "./common.js";
import { open } from "./dialogs.js";
import { list, pagesOf, wrapped } from "./list.js";
import { queueAddress } from "./queues.js";

/** @typedef {{vhost: string, name: string}} Named */
/** @typedef {[heading: string, cell: (item: any) => unknown]} Column */

/**
 * @param {string} title
 * @param {string} searchBy
 * @param {ReturnType<typeof pagesOf>} load
 * @param {Column[]} columns
 */
function openList(title, searchBy, load, columns) {
  const { element, refresh } = list({ title, searchBy, load, columns });
  open("", [element]);
  refresh();
}

/** @type {(queue: Named) => HTMLElement} */
const link = (queue) => wrapped(h("a", { href: queueAddress(queue) }, spelled(queue.name)));

/**
 * @param {Named} policy
 * @param {"policy" | "operator_policy"} key
 */
export function showQueuesOf({ vhost, name }, key) {
  const load = pagesOf(() => named`GET api/queues/${vhost}`, { [key]: name, columns: "name,vhost,messages" });
  openList(`Queues that follow ${placed({ vhost, name })}`, "name", load, [["Queue", link], ["#Messages", (q) => number(q.messages)]]);
}

/** @param {Named} exchange */
export function showBindingsOf({ vhost, name }) {
  openList(`Bindings from ${placed({ vhost, name })}`, "destination", pagesOf(() => named`GET api/exchanges/${vhost}/${name}/bindings/source`), [
    ["To", (b) => (b.destination_type === "queue" ? link({ vhost, name: b.destination }) : wrapped(h("span.quiet", "exchange "), spelled(b.destination)))],
    ["Routing key", (b) => wrapped(b.routing_key)],
    ["Arguments", (b) => wrapped(pairs(b.arguments))],
  ]);
}
