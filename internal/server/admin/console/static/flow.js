// Dots that fly from nodes which lost copies since the last status to nodes which
// gained some. The amounts are real. The pairing is not: the status does not say
// which copy went where, and the bytes come from each queue's leader.

import { $ } from "./common.js";

const DOTS_MAX = 70; // for each status
const FLIGHT_MS = 1300;
const SPREAD_MS = 500;
const TAIL = 0.07;

const canvas = $("flow");
let dots = [];

/** Returns a function that draws a tile at random, in proportion to its copies. */
function lottery(changes) {
  const total = changes.reduce((n, c) => n + Math.abs(c.copies), 0);
  const draw = () => {
    let ticket = Math.random() * total;
    return (changes.find((c) => (ticket -= Math.abs(c.copies)) < 0) ?? changes[0]).tile;
  };
  return { total, draw };
}

/** Takes each node's tile and the change in its copies. */
export function flow(changes) {
  const from = lottery(changes.filter((c) => c.copies < 0)), to = lottery(changes.filter((c) => c.copies > 0));
  if (!from.total || !to.total || matchMedia("(prefers-reduced-motion)").matches) return;
  const origin = canvas.getBoundingClientRect();
  const spot = (tile) => {
    const box = tile.getBoundingClientRect();
    return { x: box.left - origin.left + box.width * (0.3 + 0.4 * Math.random()), y: box.top - origin.top + box.height / 2 };
  };
  if (!dots.length) requestAnimationFrame(frame);
  for (let n = Math.min(DOTS_MAX, from.total); n > 0; n--) {
    dots.push({ from: spot(from.draw()), to: spot(to.draw()), start: performance.now() + Math.random() * SPREAD_MS });
  }
}

function position({ from, to }, t) {
  const eased = t * t * (3 - 2 * t), lift = Math.min(45, Math.abs(to.x - from.x) / 8);
  return [from.x + (to.x - from.x) * eased, from.y + (to.y - from.y) * eased - lift * Math.sin(Math.PI * eased)];
}

function frame(now) {
  dots = dots.filter((dot) => now < dot.start + FLIGHT_MS);
  canvas.width = canvas.clientWidth * devicePixelRatio; // This also clears it.
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.fillStyle = pen.strokeStyle = getComputedStyle(canvas).color;
  pen.lineWidth = 1.5;
  for (const dot of dots.filter((d) => d.start <= now)) {
    const t = (now - dot.start) / FLIGHT_MS, head = position(dot, t), fade = Math.min(1, 5 * t, 5 * (1 - t));
    pen.globalAlpha = fade * 0.25;
    pen.beginPath();
    pen.moveTo(...position(dot, Math.max(0, t - TAIL)));
    pen.lineTo(...head);
    pen.stroke();
    pen.globalAlpha = fade;
    pen.beginPath();
    pen.arc(...head, 2.2, 0, 2 * Math.PI);
    pen.fill();
  }
  if (dots.length) requestAnimationFrame(frame);
}
