// One queue: its traffic, messages, consumers, bindings and settings, and what can be done to it.

import { api, call } from "./api.js";
import { button, byName, card, clock, count, failure, figure, h, named, number, oldest, pairs, partial, placed, show, size, spelled, table } from "./common.js";
import { SAMPLES, trafficCharts } from "./chart.js";
import { closeConnection } from "./connections.js";
import { argumentsField, explain, form, typeToConfirm } from "./dialogs.js";
import { dropTable } from "./drops.js";
import { publish } from "./exchanges.js";
import { readable } from "./json.js";
import { wrapped } from "./list.js";
import { moveBack } from "./moveback.js";
import { deleteSetting } from "./settings.js";

const ROWS_MAX = 100;
const BODY_BYTES = 10_000;
const BINDINGS_MS = 30_000; // Listing them takes a pass over all bindings of the vhost.

/** Returns the exchange whose messages wait in a queue, if there is one. */
const delayedExchange = (queue) => queue.match(/^amq\.delayed\.(.+)/s)?.[1];

export function queuePage(parent, { vhost = "/", name = "" }) {
  const at = () => named`api/queues/${vhost}/${name}`;
  const [figures, messages, consumers, bindings, settings] = [h("section.figures"), h("div"), h("div.scroll"), h("div.scroll"), h("div.scroll")];
  const charts = trafficCharts(), bindingsAsOf = h("span.quiet"), drops = h("div.scroll");
  let bindingsListedAt = 0;
  const howMany = h("select", { ariaLabel: "How many messages" }, ["10", "100", "1000"].map((n) => h("option", { value: n }, `the first ${n}`)));

  const actions = delayedExchange(name) ? [] : [
    button("manage", "Publish…", () => publish(vhost, "", name)),
    button("manage", "Move dead letters back…", () => moveBack(at, vhost, name)),
    button("manage", "Purge…", () => purge(at, vhost, name)),
    button("manage", "Delete…", () => remove(at, vhost, name)),
  ];

  async function peek() {
    const wanted = +howMany.value;
    messages.replaceChildren(h("p.quiet", "Asking the queue…"));
    try {
      const found = await api(`POST ${at()}/peek`, { count: wanted, truncate: BODY_BYTES });
      messages.replaceChildren(extent(found, wanted), ...found.map(message));
    } catch (error) {
      messages.replaceChildren(failure(error));
    }
  }

  const tools = h("span.actions", button("monitor", "Copies…", () => explain(vhost, name)), actions);
  const gone = h("p.notice.busy", { hidden: true }, "There is no such queue. It may have been deleted, or have expired.");
  const details = h("div.parts",
    figures, charts.element,
    ...(delayedExchange(name) ? [] : [
      h("div.manage", card("Messages", [button("", "Look at", peek), howMany, h("span.quiet", "Looking changes neither their order nor their flags.")], messages)),
      card("Consumers", [], consumers),
      card("Bindings", [button("manage", "Bind…", () => bind(vhost, name)), h("span.gap"), bindingsAsOf], bindings),
    ]),
    card("Settings", [], settings));
  parent.append(
    h("div.title.heading", h("h2", spelled(name)), h("span.quiet", `in vhost ${spelled(vhost)}`), h("span.gap"), tools),
    gone, details, card("Left without an acknowledgement", [], drops));

  async function refreshDrops() {
    const doc = await api(`GET v1/drops?${new URLSearchParams({ vhost, name })}`).catch((error) => error);
    show(drops, doc instanceof Error ? h("p.quiet", doc.message) : dropTable({ ...doc, drops: doc.drops.filter((d) => d.kind === "queue") }));
  }

  return async (whole) => {
    if (whole) messages.replaceChildren(); // They may be gone.
    const asking = call(`GET ${at()}?${SAMPLES}`).catch((error) => (error.status === 404 ? {} : Promise.reject(error)));
    refreshDrops();
    const { doc: q, leftOut } = await asking;
    gone.hidden = Boolean(q);
    details.hidden = tools.hidden = !q;
    if (!q) return;
    show(figures, summary(q));
    charts.draw(q, q.message_stats);
    show(consumers, partial(leftOut), consumerTable(q));
    show(settings, settingTable(q));
    if (!whole && Date.now() - bindingsListedAt < BINDINGS_MS) return;
    show(bindings, bindingTable(await api(`GET ${at()}/bindings`)));
    bindingsListedAt = Date.now();
    show(bindingsAsOf, `as of ${clock(bindingsListedAt)}`);
  };
}

function summary(q) {
  const leader = figure("Leader", q.leader || "none", `copies on ${q.members.toSorted(byName).join(", ")}`, q.leader ? "" : "bad");
  if (delayedExchange(q.name)) {
    return [
      figure("Waiting", number(q.messages_ready), `in the exchange ${delayedExchange(q.name)}, ${size(q.message_bytes)} in all`),
      figure("Due", number(q.messages_dlx), "on their way to queues"), leader,
    ];
  }
  const neglected = q.messages_ready > 0 && q.consumers === 0;
  return [
    figure("Ready", number(q.messages_ready), q.messages_dlx ? `and ${count(q.messages_dlx, "dead letter")} to pass on` : `${size(q.message_bytes)} held in all`),
    figure("Unacknowledged", number(q.messages_unacknowledged), "held by clients"),
    figure("Oldest", oldest(q), "of those that are ready"),
    figure("Consumers", number(q.consumers), neglected ? "nobody takes these messages" : "on all nodes", neglected ? "busy" : ""),
    ...(q.waiting ? [
      figure("Waiting retries", number(q.waiting.retries), "of those that are ready"),
      blockedKeys(q.waiting),
    ] : []),
    ...(q.deduplication ? [figure("Repeats dropped", number(q.deduplication.dropped_repeats), `${count(q.deduplication.remembered_ids, "ID")} remembered`)] : []),
    leader,
  ];
}

/**
 * @param {{blocked_keys: number, behind_keys: number, behind_keys_at_most: number, lower_bound: boolean}} waiting
 * @returns {HTMLElement}
 */
function blockedKeys({ blocked_keys: keys, behind_keys: behind, behind_keys_at_most: most, lower_bound: isLowerBound }) {
  if (isLowerBound) return figure("Blocked keys", keys ? `at least ${number(keys)}` : "not known yet", `${number(behind)} to ${count(most, "message")} behind them`);
  return figure("Blocked keys", number(keys), `${count(behind, "message")} behind them`);
}

/**
 * Says how much of the queue a peek shows.
 * @param {{message_count: number}[]} found
 * @param {number} wanted
 * @returns {HTMLElement}
 */
function extent(found, wanted) {
  const asOf = `as of ${clock(Date.now())}`;
  if (!found.length) return h("p.quiet", `No message is ready, ${asOf}.`);
  const ready = found.length + found.at(-1).message_count;
  const text = `The first ${number(found.length)} of ${count(ready, "ready message")}, ${asOf}.`;
  if (found.length >= Math.min(wanted, ready)) return h("p.quiet", text);
  return h("p.notice.busy", `${text} That is fewer than you asked for: a look ends at 4 MiB, or at a message that was just consumed or cannot be read.`);
}

function message(m, i) {
  const { headers, ...properties } = m.properties;
  const death = headers?.["x-death"]?.[0];
  const cut = m.payload_bytes > BODY_BYTES;
  return h("div.message",
    h("p", h("b.pair", `${i + 1}.`), pairs({ exchange: m.exchange || "(default)", key: m.routing_key, size: size(m.payload_bytes) }),
      m.redelivered && h("span.pill.busy", "redelivered"), " ",
      death && h("span.pill.bad", `${readable(death.reason ?? null)} in ${readable(death.queue ?? null)}`)),
    h("p", pairs(properties), pairs(headers)),
    h("pre", m.payload_encoding === "base64" && h("span.quiet", "base64: "), m.payload, cut && h("span.quiet", " … and more")));
}

/** Makes a table of the first few of some items. */
function few(headings, items, row, none) {
  if (!items.length) return h("p.quiet", none);
  return [table(headings, items.slice(0, ROWS_MAX).map(row)), items.length > ROWS_MAX && h("p.quiet", `and ${number(items.length - ROWS_MAX)} more`)];
}

function consumerTable(q) {
  const busiest = (q.consumer_details ?? []).toSorted((a, b) => b.messages_unacknowledged - a.messages_unacknowledged);
  return few(["Tag", "Client", "Connection", "User", "Node", "Acks", "#Prefetch", "#Unacked", "#"], busiest, ({ channel_details: ch, ...c }) => [
    wrapped(c.consumer_tag, " ", pairs(c.arguments)), ch.user_provided_name ?? "", ch.connection_name, ch.user, ch.node, c.ack_required ? "manual" : "automatic",
    c.prefetch_count ? number(c.prefetch_count) : "no limit", number(c.messages_unacknowledged),
    button("manage", "Close…", () => closeConnection(ch.connection_name, ch)),
  ], q.consumers !== 0 ? "They cannot be listed just now." : "There are none.");
}

function bindingTable(all) {
  return few(["From exchange", "Routing key", "Arguments", "#"], all, (b) => [
    b.source || "(default)", wrapped(b.routing_key), wrapped(pairs(b.arguments)), b.source && button("manage", "Unbind…", () => unbind(b)),
  ]);
}

function settingTable(q) {
  const kind = [q.durable ? "durable" : "not durable", q.auto_delete && "auto-delete", q.exclusive && "exclusive"].filter(Boolean).join(", ");
  const policies = [q.policy && `policy ${q.policy}`, q.operator_policy && `operator policy ${q.operator_policy}`].filter(Boolean).join(" and ");
  return [
    h("p", `It is ${kind}.`, !policies && " No policy applies."),
    h("p", h("span.pair", "Arguments:"), Object.keys(q.arguments ?? {}).length ? pairs(q.arguments) : "none"),
    policies && h("p", h("span.pair", `From ${policies}:`), pairs(q.effective_policy_definition)),
  ];
}

function bind(vhost, name) {
  form(`Bind ${placed({ vhost, name })}`, [
    { name: "source", label: "From exchange", required: true }, { name: "routing_key", label: "Routing key" }, argumentsField('{"x-match": "any"}'),
  ], "Bind", ({ source, ...body }, { send }) => send(named`POST api/bindings/${vhost}/e/${source}/q/${name}`, body));
}

function unbind(b) {
  form(`Unbind ${spelled(b.destination)} from ${placed({ vhost: b.vhost, name: b.source })}?`, [`Its routing key is "${spelled(b.routing_key)}".`], "Unbind",
    (_, { send }) => send(named`DELETE api/bindings/${b.vhost}/e/${b.source}/q/${b.destination}/${b.properties_key}`));
}

function purge(at, vhost, name) {
  const describe = (/** @type {{messages_ready: number}} */ q) => pairs({ "ready messages": number(q.messages_ready) });
  deleteSetting(`Purge ${placed({ vhost, name })}`, { path: () => `${at()}?columns=messages_ready`, target: () => `${at()}/contents`, describe }, "Purge",
    ["Its ready messages are dropped for good.", typeToConfirm(name)],
    () => "The queue is purged. Its figures follow within a few seconds, and count what has come since.");
}

function remove(at, vhost, name) {
  const describe = (q) => pairs({ messages: number(q.messages), "messages to pass on": number(q.messages_dlx), consumers: number(q.consumers) });
  deleteSetting(`Delete ${placed({ vhost, name })}`, { path: () => `${at()}?columns=messages,messages_dlx,consumers`, describe }, "Delete",
    ["Its messages are dropped for good, and its consumers are cancelled.", typeToConfirm(name)], () => { location.hash = "queues"; });
}
