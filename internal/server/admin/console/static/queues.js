// The list of queues. The server searches and pages, so the page holds a few rows however many there are.

import { $, api, h, number, show, size, table } from "./common.js";
import { members, queueLink } from "./dialogs.js";

const PAGE = 25;
const TYPING_MS = 200;

let offset = 0;
let asked = 0; // numbers the requests, so that a slow answer cannot replace a later one

export async function refreshQueues() {
  const request = ++asked;
  const query = new URLSearchParams({ search: $("search").value, troubled: $("troubled").checked, offset, limit: PAGE });
  const { queues, total, error } = await api(`v1/queues?${query}`).catch((error) => ({ error }));
  if (request !== asked) return;
  if (error) return show($("queues"), h("p.notice.bad", error.message));
  if (offset && offset >= total) return turnTo(Math.max(0, Math.ceil(total / PAGE) - 1) * PAGE);
  show($("range"), total ? `${number(offset + 1)}–${number(offset + queues.length)} of ${number(total)}` : "");
  $("previous").disabled = offset === 0;
  $("next").disabled = offset + PAGE >= total;
  show($("queues"), total === 0 ? h("p.quiet", "No queue matches.") : table(
    ["Queue", "Vhost", "State", "Copies (leader in bold)", "#Ready", "#Unacked", "#Consumers", "#In/s", "#Size"],
    queues.map((q) => [
      queueLink(q), q.vhost, h(`span.pill.${q.state}`, { title: q.reason ?? "" }, q.state), members(q),
      number(q.messages_ready), number(q.messages_unacknowledged), number(q.consumers), number(q.publish_rate), size(q.bytes),
    ])));
}

function turnTo(first) {
  offset = Math.max(0, first);
  return refreshQueues();
}

let typing;
$("search").oninput = () => {
  clearTimeout(typing);
  typing = setTimeout(() => turnTo(0), TYPING_MS);
};
$("troubled").onchange = () => turnTo(0);
$("previous").onclick = () => turnTo(offset - PAGE);
$("next").onclick = () => turnTo(offset + PAGE);
