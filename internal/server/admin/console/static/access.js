// Users, their permissions, and vhosts.

import { api, button, h, inVHost, named, number } from "./common.js";
import { form, typeToConfirm, vhostField } from "./dialogs.js";
import { list, pagesOf, quietPage, wrapped } from "./list.js";

export const accessPage = (parent) => quietPage(parent, userList(), permissionList(), vhostList());

function userList() {
  return list({
    title: "Users", tools: [button("", "Add a user…", () => editUser({}))], load: pagesOf(() => "GET api/users"),
    columns: [
      ["User", (u) => wrapped(u.name)],
      ["Tags", (u) => u.tags.join(", ") || h("span.quiet", "none: AMQP only")],
      ["#", (u) => [
        button("", "Edit…", () => editUser(u)),
        button("", "Delete…", () => form(`Delete user ${u.name}?`, ["Its permissions go with it."], "Delete", () => api(named`DELETE api/users/${u.name}`))),
      ]],
    ],
  });
}

function editUser(u) {
  form(u.name ? `Edit user ${u.name}` : "New user", [
    !u.name && { name: "name", label: "Name", required: true },
    { name: "password", label: u.name ? "A new password, if it is to change" : "Password", type: "password", autocomplete: "new-password", required: !u.name },
    { name: "tags", label: "Tags, with commas between them", value: u.tags?.join(", ") ?? "" },
    "With management a user sees its own vhosts here, and with policymaker it also sets their policies. monitoring reads everything, and administrator may do anything.",
  ], "Save", ({ name = u.name, ...body }) => api(named`PUT api/users/${name}`, body));
}

function permissionList() {
  const pattern = (access) => (p) => wrapped(p[access] ? h("code", p[access]) : h("span.quiet", "nothing"));
  return list({
    title: "Permissions", searchBy: "user", tools: [button("", "Grant…", () => editPermission({}))],
    load: pagesOf(() => (inVHost() ? `GET api/vhosts${inVHost()}/permissions` : "GET api/permissions")),
    columns: [
      ["User", (p) => wrapped(p.user)], ["Vhost", (p) => p.vhost],
      ["Configure", pattern("configure")], ["Write", pattern("write")], ["Read", pattern("read")],
      ["#", (p) => [
        button("", "Edit…", () => editPermission(p)),
        button("", "Revoke…", () => form(`Shut ${p.user} out of vhost ${p.vhost}?`, [], "Revoke", () => api(named`DELETE api/permissions/${p.vhost}/${p.user}`))),
      ]],
    ],
  });
}

function editPermission(p) {
  const pattern = (name, label) => ({ name, label, value: p[name] ?? ".*" });
  form(p.user ? `What ${p.user} may do in vhost ${p.vhost}` : "Let a user into a vhost", [
    !p.user && { name: "user", label: "User", required: true }, !p.user && vhostField(),
    "Each is a regular expression for the names of queues and exchanges. An empty one allows nothing.",
    pattern("configure", "Configure: declare and delete"), pattern("write", "Write: publish, and bind to"), pattern("read", "Read: consume, purge, and bind from"),
  ], "Save", ({ user = p.user, vhost = p.vhost, ...body }) => api(named`PUT api/permissions/${vhost}/${user}`, body));
}

function vhostList() {
  const add = () => form("New vhost", [{ name: "name", label: "Name", required: true }, { name: "description", label: "Description" }], "Save",
    ({ name, description }) => api(named`PUT api/vhosts/${name}`, description ? { description } : undefined));
  const remove = (v) => form(`Delete vhost ${v.name}`, ["Its queues and their messages are dropped for good.", typeToConfirm(v.name)], "Delete",
    () => api(named`DELETE api/vhosts/${v.name}`));
  return list({
    title: "Vhosts", tools: [button("", "Add a vhost…", add)], load: pagesOf(() => "GET api/vhosts"),
    columns: [
      ["Vhost", (v) => wrapped(v.name)], ["Description", (v) => wrapped(v.description)], ["#Messages", (v) => number(v.messages)],
      ["#", (v) => button("", "Delete…", () => remove(v))],
    ],
  });
}
