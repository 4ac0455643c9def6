// The cluster's page, and the health that every page shows.

import { statusAge } from "./age.js";
import { api, login } from "./api.js";
import { $, count, duration, failure, figure, h, number, show, size, sum } from "./common.js";
import { drawChart, SAMPLES, trafficCharts } from "./chart.js";
import { command } from "./dialogs.js";
import { drainRecords } from "./drains.js";
import { domains, drawRacks } from "./racks.js";
import { drawRisks, refreshRisks } from "./risks.js";

const STATUS_MS = 1000;
const STATUS_MOVING_MS = 500;
const GAP_MS = 4000; // Two statuses that are further apart are not joined by a line.
const HISTORY_MS = 10 * 60_000;
const RATE_MS = 5000;

let history = JSON.parse(sessionStorage.history ?? "[]"); // since the login
addEventListener("pagehide", () => login.exists() && (sessionStorage.history = JSON.stringify(history)));

/** Returns the pause until the next status, which is shorter while the page shows copies that are moving. */
export async function refreshStatus() {
  try {
    const status = await api("GET v1/status?brief=true");
    const pauseMs = status.converged || $("cluster").hidden ? STATUS_MS : STATUS_MOVING_MS;
    draw(status);
    statusAge.heard(pauseMs);
    return pauseMs;
  } catch (error) {
    statusAge.failed();
    show($("notices"), error.warnings?.map(warning) ?? failure(error));
    return STATUS_MS;
  }
}

export function clusterPage() {
  $("cluster").hidden = false;
  const charts = trafficCharts();
  $("traffic").replaceChildren(charts.element);
  const refreshTraffic = async () => {
    const doc = await api(`GET api/overview?${SAMPLES}`);
    charts.draw(doc.queue_totals ?? {}, doc.message_stats);
  };
  const drains = drainRecords();
  $("drains").replaceChildren(drains.element);
  return () => Promise.all([refreshRisks(), refreshTraffic(), drains.refresh()]);
}

/** After a restart, queues are pending until their leaders have checked them, although none has to move. */
const queuesToMove = ({ moves }) => moves.pending - (moves.unchecked ?? 0) + moves.running;

/** To a user of AMQP, "settled" means acknowledged. The API keeps that word for the previous release's `drover roll`. */
const reworded = (why) => why?.replace("queues that their leaders have not reported settled", "queues whose copies are yet to be checked");

function draw(status) {
  const now = Date.now();
  const planned = queuesToMove(status);
  // A large plan is committed in parts. The copies that a draining node is still meant to have are yet to be planned.
  const left = planned + sum(status.nodes, (n) => (n.state === "draining" ? n.desired : 0));
  history = [...history.filter((s) => now - s.at < HISTORY_MS), { at: now, left, moved: left ? Math.max(0, status.moves.total - planned) : 0, p99: status.confirm_p99_ms }];
  drawHeader(status);
  if ($("cluster").hidden) return;
  drawFigures(status, left);
  drawRacks(status);
  drawChart($("progress"), history, (s) => s.left, "busy", number, GAP_MS);
  drawChart($("latency"), history, (s) => s.p99 || undefined, "active", (ms) => `${+ms.toFixed(1)} ms`, GAP_MS);
  drawRisks(status);
}

function setHealth(tone, text) {
  $("health").className = `pill ${tone}`;
  show($("health"), text);
}

const TONES = { ok: "active", degraded: "busy", critical: "bad" };

function warning({ code, severity, message, nodes = [] }) {
  const others = nodes.length > 1 ? `; likewise on ${count(nodes.length - 1, "other node")}` : "";
  return h(`p.notice.${TONES[severity]}`, h("strong", code.replaceAll("_", " ")), ` ${message}${others}`);
}

function upgrade({ nodes, cluster_version: { active, target, newest } }) {
  if (target > active) return h("p.notice.busy", `The upgrade to cluster version ${target} is being finalized.`);
  if (newest === active) return false;
  const ready = nodes.every((n) => n.live && n.newest_cluster_version === newest);
  return h("p.notice.active", `The cluster has version ${active}, so any node can go back. `, ready
    ? ["The upgrade can be finalized: ", h("code", "drover upgrade finalize"), ` raises it to ${newest}.`]
    : "The upgrade cannot be finalized until every node is up and has the new release.");
}

function drawHeader(status) {
  const draining = status.nodes.filter((n) => n.state === "draining").length;
  const worst = status.warnings[0]?.code.replaceAll("_", " ");
  if (status.health === "critical") setHealth("bad", `Critical: ${worst}`);
  else if (status.health === "degraded") setHealth("busy", `Degraded: ${worst}`);
  else if (draining) setHealth("busy", `Draining ${count(draining, "node")}`);
  else if (!status.converged) setHealth("busy", queuesToMove(status) ? "Moving copies" : "Checking copies");
  else setHealth("good", "Converged");

  const { paused, bytes_per_second_limit: limit } = status.moves;
  show($("pause"), paused ? "Resume moves" : "Pause moves");
  $("pause").onclick = () => command("POST v1/moves", { paused: !paused });
  show($("notices"),
    status.warnings.map(warning),
    upgrade(status),
    paused && h("p.notice.busy", "Moves are paused."),
    limit > 0 && h("p.notice.active", `Moves are limited to ${size(limit)}/s a node.`));
}

function drawFigures(status, left) {
  const { nodes, moves, totals } = status;
  const live = nodes.filter((n) => n.live).length;
  const last = history.at(-1);
  // What is left grows while a plan is being committed, so count what has moved, and only in this operation.
  const recent = history.filter((s) => last.at - s.at <= RATE_MS);
  const first = recent.findLast((s) => !s.left) ?? recent[0];
  const { moved } = last;
  const rate = first === last ? 0 : Math.max(0, (moved - first.moved) / ((last.at - first.at) / 1000));
  const ending = moves.paused ? "moves are paused" : status.blocked_total ? "some are blocked" : rate ? `about ${duration(left / rate)} to go` : "no progress just now";
  show($("figures"),
    figure("Nodes live", `${number(live)} / ${number(nodes.length)}`, `in ${domains(nodes)}, cluster version ${status.cluster_version.active}`),
    figure("Queues", number(status.queues), `${count(sum(nodes, (n) => n.copies), "copy", "copies")}, ${size(sum(nodes, (n) => n.bytes))}`),
    figure("Messages held", number(totals.messages_ready + totals.messages_unacknowledged),
      totals.queues_uncounted ? `without ${count(totals.queues_uncounted, "queue")} not counted` : count(totals.consumers, "consumer")),
    left ? figure("Queues moved", `${Math.floor((100 * moved) / (moved + left))}%`, `${number(left)} left, ${size(moves.bytes_left)}`, "busy")
         : figure("Queues moved", "–", reworded(status.waiting?.[0]) ?? "nothing to move"),
    figure("Queues moved a second", left ? number(rate) : "–", left ? ending : "at rest"),
    figure("Confirm p99", status.confirm_p99_ms ? `${status.confirm_p99_ms.toFixed(1)} ms` : "–", count(sum(nodes, (n) => n.clients), "client")));
}
