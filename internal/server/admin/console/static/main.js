// Polls the status and passes it to each part of the page.

import { $, api, count, duration, h, number, show, size, sum } from "./common.js";
import { drawChart } from "./chart.js";
import { blocker, command, queueLink } from "./dialogs.js";
import { refreshQueues } from "./queues.js";
import { drawRacks } from "./racks.js";

const POLL_MS = 1000;
const POLL_MOVING_MS = 500;
const LISTS_MS = 3000; // the lists cost the metadata leader a pass over its queues
const HISTORY_MS = 10 * 60_000;
const RATE_MS = 5000;

let history = []; // since the page was opened
let degraded = [];

async function poll() {
  let moving = false;
  try {
    const status = await api("v1/status?brief=true");
    moving = !status.converged;
    draw(status);
  } catch (error) {
    document.body.classList.add("stale");
    setHealth("bad", "No answer");
    show($("notices"), error.warnings?.map(warning) ?? h("p.notice.bad", error.message));
  }
  setTimeout(() => whenVisible(poll), moving ? POLL_MOVING_MS : POLL_MS);
}

async function pollLists() {
  const troubled = api("v1/queues?troubled=true&limit=200").then(({ queues }) => {
    degraded = queues.filter((q) => q.state === "degraded");
  });
  await Promise.allSettled([troubled, refreshQueues()]); // poll() reports a failure
  setTimeout(() => whenVisible(pollLists), LISTS_MS);
}

function whenVisible(f) {
  if (document.hidden) document.addEventListener("visibilitychange", f, { once: true });
  else f();
}

function draw(status) {
  const now = Date.now();
  const left = status.moves.pending + status.moves.running;
  history = [...history.filter((s) => now - s.at < HISTORY_MS), { at: now, left, moved: left ? Math.max(0, status.moves.total - left) : 0, p99: status.confirm_p99_ms }];
  document.body.classList.remove("stale");
  drawHeader(status);
  drawFigures(status, left);
  drawRacks(status);
  drawChart($("progress"), history, (s) => s.left, "busy", number);
  drawChart($("latency"), history, (s) => s.p99, "active", (ms) => `${+ms.toFixed(1)} ms`);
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

function drawHeader(status) {
  const draining = status.nodes.filter((n) => n.state === "draining").length;
  const worst = status.warnings[0]?.code.replaceAll("_", " ");
  if (status.health === "critical") setHealth("bad", `Critical: ${worst}`);
  else if (status.health === "degraded") setHealth("busy", `Degraded: ${worst}`);
  else if (draining) setHealth("busy", `Draining ${count(draining, "node")}`);
  else if (!status.converged) setHealth("busy", "Moving copies");
  else setHealth("good", "Converged");

  const { paused, bytes_per_second_limit: limit } = status.moves;
  show($("pause"), paused ? "Resume moves" : "Pause moves");
  $("pause").onclick = () => command("v1/moves", { paused: !paused });
  show($("notices"),
    status.warnings.map(warning),
    paused && h("p.notice.busy", "Moves are paused."),
    limit > 0 && h("p.notice.active", `Moves are limited to ${size(limit)}/s a node.`));
}

function drawFigures(status, left) {
  const { nodes, moves, totals } = status;
  const figure = (label, value, note, tone = "") => h(`div.card.figure.${tone}`, h("span", label), h("strong", value), h("span", note));
  const live = nodes.filter((n) => n.live).length;
  const last = history.at(-1);
  // What is left grows while a plan is being committed, so count what has moved, and only in this operation.
  const recent = history.filter((s) => last.at - s.at <= RATE_MS);
  const first = recent.findLast((s) => !s.left) ?? recent[0];
  const { moved } = last;
  const rate = first === last ? 0 : Math.max(0, (moved - first.moved) / ((last.at - first.at) / 1000));
  const ending = status.blocked_total ? "some are blocked" : rate ? `about ${duration(left / rate)} to go` : "no progress just now";
  show($("figures"),
    figure("Nodes live", `${number(live)} / ${number(nodes.length)}`, `in ${count(new Set(nodes.map((n) => n.rack)).size, "rack")}`),
    figure("Queues", number(status.queues), `${count(sum(nodes, (n) => n.copies), "copy", "copies")}, ${size(sum(nodes, (n) => n.bytes))}`),
    figure("Messages held", number(totals.messages_ready + totals.messages_unacknowledged), count(totals.consumers, "consumer")),
    left ? figure("Queues moved", `${Math.floor((100 * moved) / (moved + left))}%`, `${number(left)} left, ${size(moves.bytes_left)}`, "busy")
         : figure("Queues moved", "–", status.waiting?.[0] ?? "nothing to move"),
    figure("Queues moved a second", left ? number(rate) : "–", left ? ending : "at rest"),
    figure("Confirm p99", status.confirm_p99_ms ? `${status.confirm_p99_ms.toFixed(1)} ms` : "–", count(sum(nodes, (n) => n.clients), "client")));
}

function drawRisks(status) {
  const down = status.nodes.filter((n) => !n.live && n.desired + n.leaving > 0);
  const copies = count(sum(down, (n) => n.desired + n.leaving), "copy is", "copies are");
  const risks = status.blockers.map(blocker);
  if (down.length) {
    risks.push(h("div.notice.busy",
      h("h3", `${copies} on nodes that are down`),
      h("p", `${down.slice(0, 10).map((n) => n.name).join(", ")}${down.length > 10 ? " and others" : ""}. Their queues can bear fewer further failures.`),
      h("p.names.quiet", degraded.slice(0, 5).map(queueLink))));
  } else if (degraded.length) {
    risks.push(h("div.notice.busy", h("h3", "Short of live copies"), h("p.names.quiet", degraded.slice(0, 10).map(queueLink))));
  }
  show($("risks"), risks.length ? risks : h("p.calm", "No queue is blocked or short of copies."));
}

async function identify() {
  try {
    const { name, tags } = await api("api/whoami");
    const administrator = tags.includes("administrator");
    document.body.classList.toggle("administrator", administrator);
    show($("user"), administrator ? name : `${name} (read only)`);
  } catch {
    setTimeout(identify, POLL_MS);
  }
}

identify();
poll();
pollLists();
