// Policies, and the operator policies that cap them.

import { api, IF_NEW } from "./api.js";
import { button, count, h, inVHost, named, pairs, placed, spelled } from "./common.js";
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
        button(kind.may, "Edit…", () => editSetting(`Edit ${kind.noun} ${placed(p)}`, policy(kind, p), fields, body, tieCheck(kind, p))),
        button(kind.may, "Delete…", () => deleteSetting(`Delete ${kind.noun} ${spelled(p.name)}?`, policy(kind, p), "Delete", `It is in vhost ${spelled(p.vhost)}.`)),
      ]],
    ],
  });
}

/** @typedef {{noun: string, collection: string, key: string}} Kind */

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

const RIVALS_MAX = 10; // Each takes a pass over the queues that match.

/**
 * Only one policy applies to a queue, and among equal priorities that is the first by name. This returns a check of a form's values,
 * which refuses once if the policy would take queues from another in that way, or lose them to it.
 * @param {Kind} kind
 * @param {{vhost?: string, name?: string}} known
 */
function tieCheck({ collection, key }, known) {
  let accepted = "";
  return async (values) => {
    const { vhost, name, pattern, priority, "apply-to": reach } = { ...known, ...values }, asked = JSON.stringify([vhost, name, pattern, priority]);
    if (reach === "exchanges" || asked === accepted) return;
    const equals = (await api(named`GET api/${collection}/${vhost}`)).filter((p) => p.name !== name && String(p.priority) === String(BigInt(priority)));
    const ties = [];
    for (const rival of equals.slice(0, RIVALS_MAX)) {
      const query = new URLSearchParams({ [key]: rival.name, name: pattern, use_regex: true, page: 1, page_size: 1, columns: "name" });
      const queues = await api(named`GET api/queues/${vhost}` + `?${query}`).then((page) => page.filtered_count, () => 0); // Saving reports a bad pattern.
      const outcome = name < rival.name ? "would lose its settings" : "would ignore this policy, and keep";
      if (queues) ties.push(h("p", `${count(queues, "queue")} of policy ${spelled(rival.name)} ${outcome}: `, pairs(rival.definition)));
    }
    if (equals.length > RIVALS_MAX) ties.push(h("p", `${count(equals.length - RIVALS_MAX, "further policy was", "further policies were")} not checked.`));
    if (!ties.length) return;
    accepted = asked;
    throw Object.assign(new Error("Another policy has the same priority, and only the first by name applies. Change the priority, or save again to go ahead."), { details: ties });
  };
}

/** @param {Kind} kind */
function add(kind) {
  const check = tieCheck(kind, {});
  form(`New ${kind.noun}`, [vhostField(), { name: "name", label: "Name", required: true, autofocus: true }, ...fields({})], "Save",
    (p, { send }) => check(p).then(() => send(`PUT ${policy(kind, p).path()}`, body(p), IF_NEW)));
}
