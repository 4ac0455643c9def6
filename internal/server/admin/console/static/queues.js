// The list of queues, at first with the deepest on top, under the traffic of them all.

import { api, IF_NEW } from "./api.js";
import { $, button, h, inVHost, named, number, oldest, rate, size, spelled } from "./common.js";
import { SAMPLES, trafficCharts } from "./chart.js";
import { argumentsField, form, members, vhostField } from "./dialogs.js";
import { list, wrapped } from "./list.js";

export const queueAddress = ({ vhost, name }) => `#queue?${new URLSearchParams({ vhost, name })}`;

const open = (q) => wrapped(h("a", { href: queueAddress(q) }, spelled(q.name)));

const ifCounted = (text) => (q) => (q.uncounted ? "?" : text(q));

export function queuesPage(parent) {
  const troubled = h("input", { type: "checkbox", onchange: () => queues.rewind() });
  const queues = list({
    title: "Queues", sort: "ready",
    tools: [h("label.quiet", troubled, " only moving or at risk"), button("manage", "Declare a queue…", declare)],
    columns: [
      ["Queue", open, "name"],
      ["Vhost", (q) => q.vhost],
      ["State", (q) => h(`span.pill.${q.state}`, { title: q.reason ?? "" }, q.state)],
      ["Copies (leader in bold)", members],
      ["#Ready", (q) => number(q.messages_ready), "ready"],
      ["#Unacked", (q) => number(q.messages_unacknowledged), "unacked"],
      ["#Oldest", oldest, "age"],
      ["#In/s", ifCounted((q) => rate(q.publish_rate)), "publish-rate"],
      ["#Out/s", ifCounted((q) => rate(q.deliver_rate)), "deliver-rate"],
      ["#Growth/s", ifCounted((q) => rate(q.growth_rate)), "growth"],
      ["#Consumers", (q) => number(q.consumers), "consumers"],
      ["#Size", ifCounted((q) => size(q.bytes)), "bytes"],
    ],
    async load({ search, sort, descending, offset, limit }) {
      const reverse = descending === (sort === "name");
      const query = new URLSearchParams({ vhost: $("vhost").value, search, troubled: troubled.checked, sort, reverse, offset, limit });
      const { queues: items, total } = await api(`GET v1/queues?${query}`);
      return { items, total };
    },
  });
  const charts = trafficCharts();
  parent.append(charts.element, queues.element);

  async function refreshCharts() {
    const doc = await api(`GET api/${inVHost() ? `vhosts${inVHost()}` : "overview"}?${SAMPLES}`);
    charts.draw(doc.queue_totals ?? doc, doc.message_stats);
  }
  return () => Promise.all([queues.refresh(), refreshCharts()]);
}

function declare() {
  form("Declare a durable queue", [
    vhostField(), { name: "name", label: "Name", required: true, autofocus: true },
    argumentsField('{"x-dead-letter-exchange": "failed", "x-message-ttl": 60000}'),
  ], "Declare", async (q, { send }) => {
    await send(named`PUT api/queues/${q.vhost}/${q.name}`, { arguments: q.arguments }, IF_NEW);
    location.hash = queueAddress(q);
  });
}
