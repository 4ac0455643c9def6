// The AMQP connections of all nodes.

import { call } from "./api.js";
import { $, button, duration, h, inVHost, named, number, pairs, rate, spelled } from "./common.js";
import { form } from "./dialogs.js";
import { list, pagesOf, wrapped } from "./list.js";

export function connectionsPage(parent) {
  const vhost = $("vhost").value;
  const user = h("input", { type: "search", placeholder: "Only this user", ariaLabel: "Only this user", onchange: () => connections.rewind() });
  const connections = list({
    title: "Connections", searchBy: "client or address", tools: [user, button("manage", "Close a user's…", () => closeAll(user.value, vhost))],
    load: pagesOf(() => {
      if (user.value) return named`GET api/connections/username/${user.value}`;
      return inVHost() ? `GET api/vhosts${inVHost()}/connections` : "GET api/connections";
    }, { vhost }, "search"),
    columns: [
      ["Connection", (c) => c.name, "name"],
      ["Client", (c) => wrapped(c.user_provided_name ?? c.client_properties?.client_id ?? h("span.quiet", c.client_properties?.product)), "user_provided_name"],
      ["User", (c) => c.user, "user"],
      ["Vhost", (c) => c.vhost, "vhost"],
      ["Node", (c) => c.node, "node"],
      ["State", (c) => h(`span.pill.${c.state === "blocked" ? "bad" : "good"}`, { title: c.blocked_reason ?? "" }, c.state), "state"],
      ["TLS", (c) => (c.ssl ? "yes" : "no")],
      ["#Channels", (c) => number(c.channels), "channels"],
      ["#In/s", (c) => rate(c.message_stats?.publish_details.rate ?? 0)],
      ["#Out/s", (c) => rate(c.message_stats?.deliver_get_details.rate ?? 0)],
      ["#Opened", (c) => `${duration(Math.max(0, Date.now() - c.connected_at) / 1000)} ago`, "connected_at"],
      ["#", (c) => button("manage", "Close…", () => closeConnection(c.name, { ...c, user_provided_name: c.user_provided_name ?? c.client_properties?.client_id }))],
    ],
  });
  parent.append(connections.element);
  return connections.refresh;
}

const REASON = { name: "reason", label: "What the client is told", value: "closed by an operator" };
const CONSEQUENCE = "Messages that are not yet acknowledged go back to their queues. Most clients reconnect at once.";

/** @type {(name: string, client: {user?: string, user_provided_name?: string, vhost?: string, node?: string}) => void} */
export function closeConnection(name, { user, user_provided_name: given, vhost, node }) {
  const known = Object.entries({ client: given, user, vhost, node }).filter(([, value]) => value);
  form(`Close ${name}?`, [pairs(Object.fromEntries(known)), CONSEQUENCE, REASON], "Close it", (why, { send }) => send(named`DELETE api/connections/${name}` + `?${new URLSearchParams(why)}`));
}

function closeAll(value, vhost) {
  const where = vhost ? `in vhost ${spelled(vhost)}` : "in any vhost";
  const fields = [CONSEQUENCE, { name: "user", label: "User", value, required: true }, REASON];
  form(`Close a user's connections ${where}`, fields, "Close them", async ({ user, reason }, { send, signal }) => {
    const path = named`api/connections/username/${user}` + `?${new URLSearchParams({ vhost, reason, columns: "name" })}`;
    const { doc: found, leftOut } = await call(`GET ${path}`, undefined, { signal });
    if (!found.length && !leftOut) throw new Error(`Nothing was closed: ${spelled(user)} has no connection ${where}.`);
    await send(`DELETE ${path}`);
  });
}
