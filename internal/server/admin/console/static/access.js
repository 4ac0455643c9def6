// Users, their permissions, and vhosts.

import { IF_NEW } from "./api.js";
import { button, h, inVHost, named, number, pairs, spelled } from "./common.js";
import { form, typeToConfirm, vhostField } from "./dialogs.js";
import { list, listsPage, pagesOf, wrapped } from "./list.js";
import { deleteSetting, editSetting } from "./settings.js";

export const accessPage = (parent) => listsPage(parent, userList(), permissionList(), vhostList());

const ROLES = ["management", "policymaker", "monitoring", "administrator"], TAGS = [...ROLES, "impersonator"];

/** @type {(name: string) => import("./settings.js").Setting} */
const user = (name) => ({ path: () => named`api/users/${name}`, describe: (u) => pairs({ user: u.name, tags: u.tags.join(", ") || "none" }) });

/** @type {(p: {user: string, vhost: string}) => import("./settings.js").Setting} */
const permission = (p) => ({
  path: () => named`api/permissions/${p.vhost}/${p.user}`, describe: ({ configure, write, read }) => pairs({ configure, write, read }),
});

function userList() {
  return list({
    title: "Users", tools: [button("", "Add a user…", addUser)], load: pagesOf(() => "GET api/users"),
    columns: [
      ["User", (u) => wrapped(u.name)],
      ["Tags", (u) => u.tags.join(", ") || h("span.quiet", "none: AMQP only")],
      ["#", (u) => [
        button("", "Edit…", () => editSetting(`Edit user ${spelled(u.name)}`, user(u.name), userFields, userBody)),
        button("", "Delete…", () => deleteSetting(`Delete user ${spelled(u.name)}?`, user(u.name), "Delete", "Its permissions go with it, and its connections are closed.")),
      ]],
    ],
  });
}

/** @typedef {{name: string, tags: string[]}} User */

/** @type {(u: User) => unknown[]} A user without a name is new. */
const userFields = (u) => [
  !u.name && { name: "name", label: "Name", required: true },
  { name: "password", label: u.name ? "A new password, if it is to change" : "Password", type: "password", autocomplete: "new-password", required: !u.name },
  { name: "tags", label: "Tags, with commas between them", value: u.tags.join(", ") },
  "With management a user sees its own vhosts here, and with policymaker it also sets their policies. monitoring reads everything, and administrator may do anything.",
];

/**
 * Refuses a user who would be saved, and then could not log in.
 * @param {{password: string, tags: string}} typed
 * @param {User} u
 */
function userBody({ password, tags: text }, u) {
  if (text === u.tags.join(", ")) return { password, tags: u.tags };
  const tags = text.split(/[\s,]+/).filter(Boolean), added = tags.filter((tag) => !u.tags.includes(tag));
  const unknown = added.find((tag) => !TAGS.includes(tag));
  if (unknown) throw new Error(`The tag "${unknown}" would allow nothing. The tags are ${TAGS.join(", ")}.`);
  if (u.name.includes(":") && added.some((tag) => ROLES.includes(tag))) {
    throw new Error("A name with a colon can log in only over AMQP. Choose another name, or give it no tag.");
  }
  return { password, tags };
}

function addUser() {
  form("New user", userFields({ name: "", tags: [] }), "Save",
    ({ name, ...typed }, { send }) => send(`PUT ${user(name).path()}`, userBody(typed, { name, tags: [] }), IF_NEW));
}

function permissionList() {
  const pattern = (access) => (p) => wrapped(p[access] ? h("code", p[access]) : h("span.quiet", "nothing"));
  return list({
    title: "Permissions", searchBy: "user", tools: [button("", "Grant…", grant)],
    load: pagesOf(() => (inVHost() ? `GET api/vhosts${inVHost()}/permissions` : "GET api/permissions")),
    columns: [
      ["User", (p) => wrapped(p.user)], ["Vhost", (p) => p.vhost],
      ["Configure", pattern("configure")], ["Write", pattern("write")], ["Read", pattern("read")],
      ["#", (p) => [
        button("", "Edit…", () => editSetting(`What ${spelled(p.user)} may do in vhost ${spelled(p.vhost)}`, permission(p), patternFields)),
        button("", "Revoke…", () => deleteSetting(`Shut ${spelled(p.user)} out of vhost ${spelled(p.vhost)}?`, permission(p), "Revoke", "Its connections to that vhost are closed.")),
      ]],
    ],
  });
}

/** @type {(p: Record<string, string>) => unknown[]} */
function patternFields(p) {
  const pattern = (name, label) => ({ name, label, value: p[name] ?? ".*" });
  return [
    "Each is a regular expression for the names of queues and exchanges. An empty one allows nothing.",
    pattern("configure", "Configure: declare and delete"), pattern("write", "Write: publish, and bind to"), pattern("read", "Read: consume, purge, and bind from"),
  ];
}

function grant() {
  form("Let a user into a vhost", [{ name: "user", label: "User", required: true }, vhostField(), ...patternFields({})], "Save",
    (p, { send }) => send(`PUT ${permission(p).path()}`, p, IF_NEW));
}

function vhostList() {
  const add = () => form("New vhost", [{ name: "name", label: "Name", required: true }, { name: "description", label: "Description" }], "Save",
    ({ name, description }, { send }) => send(named`PUT api/vhosts/${name}`, description ? { description } : undefined, IF_NEW));
  const describe = (v) => pairs({ messages: number(v.messages), "messages to pass on": number(v.messages_dlx) });
  const remove = (v) => deleteSetting(`Delete vhost ${spelled(v.name)}`, { path: () => named`api/vhosts/${v.name}`, describe }, "Delete",
    ["Its queues and their messages are dropped for good.", typeToConfirm(v.name)]);
  return list({
    title: "Vhosts", tools: [button("", "Add a vhost…", add)], load: pagesOf(() => "GET api/vhosts"),
    columns: [
      ["Vhost", (v) => wrapped(v.name)], ["Description", (v) => wrapped(v.description)], ["#Messages", (v) => number(v.messages)],
      ["#", (v) => button("", "Delete…", () => remove(v))],
    ],
  });
}
