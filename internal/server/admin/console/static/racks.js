// Zones, racks, their nodes, and what an operator can do to them.

import { $, byRack, count, h, number, rackName, show, size, sum } from "./common.js";
import { command, previewDrain } from "./dialogs.js";
import { flow } from "./flow.js";

const DENSE_NODES = 120;
const FILL_PERCENT_MAX = 74; // leaves room for the number

// Tiles last from one status to the next, so that their bars can slide.
let tiles = new Map();
let rackViews = new Map();
let zoneTitles = new Map();
let layout = "";
let latest = null;
const selected = new Set();

export function drawRacks(status) {
  const before = new Map(latest?.nodes.map((n) => [n.name, n.copies]));
  latest = status;
  const racks = byRack(status.nodes);
  build(racks);
  const most = Math.max(1, ...status.nodes.map((n) => Math.max(n.copies, n.desired)));
  for (const [rack, nodes] of racks) {
    drawRack(rack, nodes);
    for (const node of nodes) drawNode(node, most);
  }
  for (const [zone, title] of zoneTitles) drawTitle(title, `Zone ${zone}`, { zone }, status.nodes.filter((n) => n.zone === zone));
  drawSelection();
  const change = (n) => ({ tile: tiles.get(n.name), copies: n.copies - (before.get(n.name) ?? n.copies) });
  if (!status.converged) flow(status.nodes.map(change));
}

/** Says how many racks and zones some nodes are in. */
export function domains(nodes) {
  const zones = new Set(nodes.map((n) => n.zone).filter(Boolean)).size;
  return count(new Set(nodes.map(rackName)).size, "rack") + (zones ? ` of ${count(zones, "zone")}` : "");
}

function build(racks) {
  const shape = JSON.stringify(racks.map(([rack, nodes]) => [rack, nodes.map((n) => n.name)]));
  if (shape === layout) return;
  layout = shape;
  tiles = new Map(latest.nodes.map((n) => [n.name, h("button", { onclick: () => toggle(n.name) })]));
  rackViews = new Map(racks.map(([rack, nodes]) => [rack, h("div", h("div.title"), h("div.nodes", nodes.map((n) => tiles.get(n.name))))]));
  for (const name of selected) if (!tiles.has(name)) selected.delete(name);
  $("racks").classList.toggle("dense", tiles.size > DENSE_NODES);
  zoneTitles = new Map();
  $("racks").replaceChildren();
  for (const [zone, within] of Map.groupBy(racks.toSorted(([, [a]], [, [b]]) => Boolean(a.zone) - Boolean(b.zone)), ([, nodes]) => nodes[0].zone)) {
    if (zone) $("racks").append(zoneTitles.set(zone, h("div.title.zone")).get(zone));
    $("racks").append(...within.map(([rack]) => rackViews.get(rack)));
  }
}

function drawRack(rack, nodes) {
  const view = rackViews.get(rack);
  const retired = nodes.every((n) => n.state !== "active");
  view.className = `rack ${retired && nodes.some((n) => n.state === "draining") ? "draining" : ""}`;
  drawTitle(view.firstChild, nodes[0].rack, { rack: nodes[0].rack, zone: nodes[0].zone }, nodes);
}

function drawTitle(title, heading, selection, nodes) {
  const name = selection.rack ? `rack ${rackName(selection)}` : `zone ${selection.zone}`;
  if (!title.firstChild) title.append(h("h3", heading), h("span.quiet.gap"), h("span"));
  show(title.children[1], count(sum(nodes, (n) => n.copies), "copy", "copies"));
  show(title.children[2], nodes.every((n) => n.state !== "active")
    ? h("button.admin", { onclick: () => command("POST v1/undrain", selection, `Take ${name} back? Copies will move onto it again.`) }, "Undrain")
    : h("button", { onclick: () => previewDrain(selection) }, "Drain…"));
}

function condition(node) {
  if (node.state === "drained") return "drained";
  if (!node.live) return "down";
  if (node.state === "draining") return "draining";
  if (node.maintenance) return "maintenance";
  return !latest.converged && node.desired > node.copies ? "gaining" : "active";
}

function drawNode(node, most) {
  const tile = tiles.get(node.name), state = condition(node);
  const clientsLeft = state === "drained" && node.live && node.clients > 0 && `${count(node.clients, "client")} left`;
  const words = [node.metadata_voter && "◆", clientsLeft || (["down", "drained", "maintenance"].includes(state) && state), node.full && "disk full"];
  tile.className = `node ${state}`;
  tile.style.setProperty("--fill", `${(FILL_PERCENT_MAX * node.copies) / most}%`);
  tile.ariaPressed = selected.has(node.name);
  tile.title = `${node.name}: ${node.live ? "live" : "down"}, ${node.state}, ${node.version}\n${count(node.copies, "copy", "copies")}, ` +
    `${count(node.leaders, "leader")}, ${size(node.bytes)}, ${count(node.clients, "client")}`;
  if (!tile.firstChild) tile.append(h("b", node.name), h("i"), h("span"));
  show(tile.children[1], words.filter(Boolean).join(" "));
  show(tile.children[2], number(node.copies));
}

function toggle(name) {
  if (!selected.delete(name)) selected.add(name);
  drawRacks(latest);
}

function drawSelection() {
  const nodes = latest.nodes.filter((n) => selected.has(n.name));
  const chosen = () => ({ nodes: [...selected] });
  const action = (label, path, question) => h("button.admin", { onclick: () => command(`POST ${path}`, chosen(), `${question} ${[...selected].join(", ")}?`) }, label);
  show($("selection"),
    h("span.quiet", nodes.length ? `${count(nodes.length, "node")} selected` : "Select nodes to act on them"),
    nodes.some((n) => n.state === "active") && h("button", { onclick: () => previewDrain(chosen()) }, "Drain…"),
    nodes.some((n) => n.state !== "active") && action("Undrain", "v1/undrain", "Take back"),
    nodes.some((n) => !n.maintenance && n.state === "active") && action("Maintenance", "v1/maintenance/on", "Move leaders and clients off"),
    nodes.some((n) => n.maintenance) && action("End maintenance", "v1/maintenance/off", "End maintenance of"));
}
