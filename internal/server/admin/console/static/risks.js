// The queues that are blocked, or short of live copies.

import { api } from "./api.js";
import { $, count, duration, h, number, show } from "./common.js";
import { blocker, queueLink } from "./dialogs.js";

const NAMES_MAX = 5;
const NODES_LISTED_MAX = 3; // Each list takes the metadata leader a pass over all queues.

/** @typedef {{queues: {vhost: string, name: string, state: string}[], total: number}} Listed */

/** @type {any} */
let status;
/** @type {Map<string, Listed | undefined>} by node that is down, or under "" those that are short of copies for another reason */
let listed = new Map();

/** @type {() => {name: string, desired: number, leaving: number, state: string, lost?: boolean, maintenance?: boolean, repair_in_seconds?: number}[]} */
const downNodes = () => status?.nodes.filter((/** @type {any} */ n) => !n.live && n.desired + n.leaving > 0) ?? [];

/** Lists the queues that the latest status gives a reason to look for. */
export async function refreshRisks() {
  if (!status) return;
  const down = downNodes().slice(0, NODES_LISTED_MAX).map((n) => n.name);
  const asked = down.length || (status.converged && status.health === "ok") ? down : [""];
  const lists = await Promise.all(asked.map((node) => list(node).catch(() => undefined))); // The status shows a failure.
  listed = new Map(asked.map((node, i) => [node, lists[i]]));
  draw();
}

/** @type {(node: string) => Promise<Listed>} A queue beside a dead node may be in any state, so this does not go by that. */
async function list(node) {
  if (node) return api(`GET v1/queues?${new URLSearchParams({ node, limit: String(NAMES_MAX) })}`);
  /** @type {Listed} */
  const troubled = await api("GET v1/queues?troubled=true&limit=200");
  const queues = troubled.queues.filter((q) => q.state === "degraded");
  return { queues: queues.slice(0, NAMES_MAX), total: queues.length };
}

/** @param {any} latest the document of GET /v1/status */
export function drawRisks(latest) {
  const before = downNodes().map((n) => n.name).join();
  status = latest;
  draw();
  if (downNodes().map((n) => n.name).join() !== before) refreshRisks();
}

/** @type {(found?: Listed) => unknown[]} */
const names = (found) => (found
  ? [...found.queues.map(queueLink), found.total > found.queues.length && h("span", `and ${number(found.total - found.queues.length)} more`)]
  : [h("span", "its queues have not been listed yet")]);

/** @type {(node: ReturnType<typeof downNodes>[number]) => string} */
function repair(node) {
  if (node.repair_in_seconds !== undefined) return `whose repair starts in ${duration(node.repair_in_seconds)}`;
  if (node.lost || node.state !== "active") return "whose copies are being replaced";
  return node.maintenance ? "which is not repaired during maintenance" : "whose repair is held back";
}

function draw() {
  const down = downNodes(), risks = status.blockers.map(blocker);
  if (down.length) {
    risks.push(h("div.notice.busy",
      h("h3", `${count(down.reduce((copies, n) => copies + n.desired + n.leaving, 0), "copy is", "copies are")} on nodes that are down`),
      h("p", "Their queues can bear fewer further failures."),
      down.slice(0, NODES_LISTED_MAX).map((n) => h("p.names.quiet", h("b", `${n.name}, ${repair(n)}:`), names(listed.get(n.name)))),
      down.length > NODES_LISTED_MAX && h("p.quiet", `and ${count(down.length - NODES_LISTED_MAX, "other node")}`)));
  } else if (listed.get("")?.total) {
    risks.push(h("div.notice.busy", h("h3", "Short of live copies"), h("p.names.quiet", names(listed.get("")))));
  }
  const calm = status.whole ? "No queue is blocked or short of copies." : "No queue is blocked. Some copies are not confirmed yet.";
  show($("risks"), risks.length ? risks : h("p.calm", calm));
}
