// The busiest users, connections, channels and exchanges.

import { api } from "./api.js";
import { $, button, card, h, rate, show, size, spelled, table } from "./common.js";
import { closeConnection } from "./connections.js";
import { lacking, who } from "./drops.js";
import { wrapped } from "./list.js";

/** @typedef {{vhost: string, name: string, channel?: number, node?: string, protocol?: string, client?: import("./drops.js").Client, rates: Record<string, number>}} Row */

/** @type {[heading: string, measure: string, keys: string[], format?: (n: number) => string][]} The first three are all that an exchange has. */
const COLUMNS = [
  ["Publishes/s", "publishes", ["publish"]],
  ["Bytes/s", "bytes", ["publish_bytes", "deliver_bytes"], size],
  ["Unroutable/s", "unroutable", ["drop_unroutable", "return_unroutable"]],
  ["Deliveries/s", "deliveries", ["deliver_get"]],
  ["Gets/s", "gets", ["get_request"]],
  ["Requeues/s", "requeues", ["requeue"]],
  ["Rejects/s", "rejects", ["reject"]],
  ["Declares/s", "declares", ["queue_declared", "queue_deleted", "routing_changed"]],
  ["Opens/s", "opens", ["connection_created", "channel_created"]],
];

/** @type {(row: Row) => unknown} */
const connection = (row) => wrapped(who(row.client), h("span.quiet", [row.channel && `channel ${row.channel}`, `on ${row.node}`, row.protocol].filter(Boolean).join(", ")));

/** @type {(row: Row) => unknown} */
const closer = (row) => button("manage", "Close…", () => closeConnection(row.name, { ...row, ...row.client }));

/** @type {[title: string, first: (row: Row) => unknown, lastHeading: string, last: (row: Row) => unknown][]} */
const KINDS = [
  ["Users", (row) => wrapped(spelled(row.name) || "(administrators over HTTP)"), "A recent client", (row) => who(row.client)],
  ["Connections", connection, "#", closer],
  ["Channels", connection, "#", closer],
  ["Exchanges", (row) => wrapped(spelled(row.name) || "(default)"), "A recent client", (row) => who(row.client)],
];

let measure = "all";

/** @type {(parent: HTMLElement) => () => Promise<unknown>} */
export function busiestPage(parent) {
  const choice = h("select", { ariaLabel: "Rank by" },
    [["Everything", "all"], ...COLUMNS].map(([heading, value]) => h("option", { value, selected: value === measure }, heading)));
  choice.onchange = () => {
    measure = choice.value;
    dispatchEvent(new Event("changed"));
  };
  parent.append(h("div.title.heading", h("h2", "The busiest"), choice,
    h("span.quiet", "Rates over the last 5 to 10 s. A user's include its connections that have closed. In Everything, 4 KiB count as one message.")));
  const refreshers = KINDS.map(([title, first, lastHeading, last]) => {
    const rows = h("div.scroll", h("p.quiet", "Asking the nodes…")), of = title.toLowerCase();
    const columns = of === "exchanges" ? COLUMNS.slice(0, 3) : COLUMNS;
    parent.append(card(title, [], rows));
    return async () => {
      const by = measure, vhost = /** @type {HTMLSelectElement} */ ($("vhost")).value;
      const doc = await api(`GET v1/top?${new URLSearchParams({ of, by, vhost, limit: "8" })}`);
      if (by !== measure) return;
      const cells = (/** @type {Row} */ row) => columns.map(([, , keys, format = rate]) => {
        const sum = keys.reduce((total, key) => total + row.rates[key], 0);
        return sum ? format(sum) : "";
      });
      show(rows, lacking(doc), doc.rows.length
        ? table([title.slice(0, -1), "Vhost", ...columns.map(([heading]) => `#${heading}`), lastHeading],
          doc.rows.map((/** @type {Row} */ row) => [first(row), row.vhost, ...cells(row), last(row)]))
        : h("p.quiet", "None has been busy in the last few seconds."));
    };
  });
  return () => Promise.all(refreshers.map((refresh) => refresh()));
}
