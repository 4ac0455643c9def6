// The list of exchanges, and publishing.

import { IF_NEW } from "./api.js";
import { button, inVHost, named, number, pairs, placed, rate } from "./common.js";
import { argumentsField, form, vhostField } from "./dialogs.js";
import { stringify } from "./json.js";
import { list, listsPage, pagesOf, wrapped } from "./list.js";
import { showBindingsOf } from "./related.js";
import { deleteSetting } from "./settings.js";

export function exchangesPage(parent) {
  return listsPage(parent, list({
    title: "Exchanges", tools: [button("manage", "Declare an exchange…", declare)],
    load: pagesOf(() => `GET api/exchanges${inVHost()}`),
    columns: [
      ["Exchange", (x) => wrapped(x.name || "(default)")],
      ["Vhost", (x) => x.vhost],
      ["Type", (x) => [x.type, x.internal && ", internal", x.auto_delete && ", auto-delete"]],
      ["#In/s", (x) => rate(x.message_stats?.publish_in_details.rate ?? 0)],
      ["#Dropped unroutable", (x) => number(x.message_stats?.drop_unroutable ?? 0)],
      ["Arguments", (x) => wrapped(pairs(x.arguments))],
      ["#", (x) => [
        x.name && button("", "Bindings…", () => showBindingsOf(x)),
        x.name && !x.name.startsWith("amq.") && button("manage", "Delete…", () => remove(x)),
        button("manage", "Publish…", () => publish(x.vhost, x.name, "")),
      ]],
    ],
  }));
}

function declare() {
  form("Declare an exchange", [
    vhostField(), { name: "name", label: "Name", required: true, autofocus: true },
    { name: "type", label: "Type", options: ["direct", "fanout", "topic", "headers", "x-consistent-hash", "x-modulus-hash", "x-local-random", "x-delayed-message"] },
    argumentsField('{"alternate-exchange": "unrouted"} or {"x-delayed-type": "direct"}'),
  ], "Declare", ({ vhost, name, ...body }, { send }) => send(named`PUT api/exchanges/${vhost}/${name}`, body, IF_NEW));
}

function remove(x) {
  const exchange = { path: () => named`api/exchanges/${x.vhost}/${x.name}`, describe: ({ type }) => pairs({ type }) };
  deleteSetting(`Delete ${placed(x)}?`, exchange, "Delete",
    x.type === "x-delayed-message" ? "Its bindings go with it, and the messages that wait in it are dropped for good." : "Its bindings go with it.");
}

export function publish(vhost, exchange, key) {
  form(`Publish to ${placed({ vhost, name: exchange || "the default exchange" })}`, [
    { name: "routing_key", label: "Routing key", value: key },
    { name: "payload", label: "Body", lines: 6, autofocus: key !== "" },
    { name: "payload_encoding", label: "Encoding: base64 is for a binary body", options: ["string", "base64"] },
    { name: "properties", label: "Properties, as JSON", json: true, placeholder: '{"content_type": "application/json", "headers": {"by": "ann"}}' },
  ], "Publish", async (message, { send }) => {
    const { routed } = await send(named`POST api/exchanges/${vhost}/${exchange || "amq.default"}/publish`, message);
    if (!routed) throw new Error("The message was dropped: that key leads to no queue.");
    const { message_id: id, headers } = JSON.parse(stringify(message)).properties ?? {};
    const hasID = id || headers?.["x-deduplication-header"] !== undefined;
    return hasID ? "The message is confirmed. It has an ID, so a queue with de-duplication has dropped it if it had that ID already." : "The message is saved.";
  });
}
