// Policies, and the operator policies that cap them.

import { api, button, h, inVHost, named, pairs } from "./common.js";
import { form, vhostField } from "./dialogs.js";
import { list, pagesOf, quietPage, wrapped } from "./list.js";

export function policiesPage(parent) {
  return quietPage(parent,
    policyList("Policies", { noun: "policy", collection: "policies", may: "policy" }),
    policyList("Operator policies", { noun: "operator policy", collection: "operator-policies", may: "admin" }));
}

function policyList(title, kind) {
  return list({
    title, tools: [button(kind.may, "Add…", () => edit(kind, {}))],
    load: pagesOf(() => `GET api/${kind.collection}${inVHost()}`),
    columns: [
      ["Policy", (p) => wrapped(p.name)],
      ["Vhost", (p) => p.vhost],
      ["Pattern", (p) => wrapped(h("code", p.pattern))],
      ["Applies to", (p) => p["apply-to"]],
      ["#Priority", (p) => p.priority],
      ["Definition", (p) => wrapped(pairs(p.definition))],
      ["#", (p) => [button(kind.may, "Edit…", () => edit(kind, p)), button(kind.may, "Delete…", () => remove(kind, p))]],
    ],
  });
}

function edit({ noun, collection }, p) {
  form(p.name ? `Edit ${noun} ${p.name}` : `New ${noun}`, [
    !p.name && vhostField(), !p.name && { name: "name", label: "Name", required: true, autofocus: true },
    { name: "pattern", label: "Pattern: a regular expression for the names that it applies to", value: p.pattern ?? "", placeholder: "^jobs\\.", required: !p.name },
    { name: "apply-to", label: "Applies to", options: ["all", "queues", "quorum_queues", "classic_queues", "exchanges"], value: p["apply-to"] ?? "queues" },
    { name: "priority", label: "Priority: of those that match, the highest applies", type: "number", value: p.priority ?? 0 },
    { name: "definition", label: "Definition, as JSON", json: true, value: JSON.stringify(p.definition) ?? "", placeholder: '{"max-length": 10000}' },
    "A length limit or a TTL also drops messages that are in the queues already.",
  ], "Save", ({ vhost = p.vhost, name = p.name, priority, ...body }) => api(named`PUT api/${collection}/${vhost}/${name}`, { ...body, priority: +priority }));
}

function remove({ noun, collection }, p) {
  form(`Delete ${noun} ${p.name}?`, [`It is in vhost ${p.vhost}.`], "Delete", () => api(named`DELETE api/${collection}/${p.vhost}/${p.name}`));
}
