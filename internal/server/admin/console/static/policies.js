// Policies, and the operator policies that cap them.

import { IF_NEW } from "./api.js";
import { button, h, inVHost, named, pairs, spelled } from "./common.js";
import { form, vhostField } from "./dialogs.js";
import { Verbatim } from "./json.js";
import { list, listsPage, pagesOf, wrapped } from "./list.js";
import { showQueuesOf } from "./related.js";
import { deleteSetting, editSetting } from "./settings.js";

export function policiesPage(parent) {
  return listsPage(parent,
    policyList("Policies", { noun: "policy", collection: "policies", key: "policy", may: "policy" }),
    policyList("Operator policies", { noun: "operator policy", collection: "operator-policies", key: "operator_policy", may: "admin" }));
}

function policyList(title, kind) {
  return list({
    title, tools: [button(kind.may, "Add…", () => add(kind))],
    load: pagesOf(() => `GET api/${kind.collection}${inVHost()}`),
    columns: [
      ["Policy", (p) => wrapped(p.name)],
      ["Vhost", (p) => p.vhost],
      ["Pattern", (p) => wrapped(h("code", p.pattern))],
      ["Applies to", (p) => p["apply-to"]],
      ["#Priority", (p) => String(p.priority)],
      ["Definition", (p) => wrapped(pairs(p.definition))],
      ["#", (p) => [
        p["apply-to"] !== "exchanges" && button("", "Queues…", () => showQueuesOf(p, kind.key)),
        button(kind.may, "Edit…", () => editSetting(`Edit ${kind.noun} ${spelled(p.name)}`, policy(kind, p), fields, body)),
        button(kind.may, "Delete…", () => deleteSetting(`Delete ${kind.noun} ${spelled(p.name)}?`, policy(kind, p), "Delete", `It is in vhost ${spelled(p.vhost)}.`)),
      ]],
    ],
  });
}

/** @typedef {{noun: string, collection: string}} Kind */

/** @type {(kind: Kind, p: {vhost: string, name: string}) => import("./settings.js").Setting} */
const policy = ({ collection }, { vhost, name }) => ({
  path: () => named`api/${collection}/${vhost}/${name}`,
  describe: (p) => pairs({ pattern: p.pattern, "applies to": p["apply-to"], priority: p.priority, ...p.definition }),
});

const REACHES = ["all", "queues", "quorum_queues", "classic_queues", "exchanges"];

/** @type {(p: any) => unknown[]} A policy without a name is new. */
const fields = ({ "apply-to": reach = "queues", ...p }) => [
  { name: "pattern", label: "Pattern: a regular expression for the names that it applies to", value: p.pattern ?? "", placeholder: p.pattern === "" ? "empty, so every name" : "^jobs\\.", required: p.pattern !== "" },
  { name: "apply-to", label: "Applies to", options: [...new Set([...REACHES, reach])], value: reach },
  { name: "priority", label: "Priority: of those that match, the highest applies", pattern: "-?[0-9]+", title: "a whole number", value: String(p.priority ?? 0) },
  { name: "definition", label: "Definition, as JSON", json: true, value: JSON.stringify(p.definition) ?? "", placeholder: '{"max-length": 10000}' },
  "A length limit or a TTL also drops messages that are in the queues already.",
];

/** @type {(values: any) => Record<string, unknown>} */
const body = (values) => ({ ...values, priority: new Verbatim(String(BigInt(values.priority))) });

/** @param {Kind} kind */
function add(kind) {
  form(`New ${kind.noun}`, [vhostField(), { name: "name", label: "Name", required: true, autofocus: true }, ...fields({})], "Save",
    (p, { send }) => send(`PUT ${policy(kind, p).path()}`, body(p), IF_NEW));
}
