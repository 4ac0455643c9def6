// The records of drains and repairs, which the metadata keeps.

import { api } from "./api.js";
import { drawChart } from "./chart.js";
import { button, card, count, h, moment, number, show, size, table } from "./common.js";

const LISTED_MAX = 8;
const WAIT_MIN_MS = 5; // A shorter one would read as 0.00 s.

/** @typedef {{ms: number, copies_left: number, p99_ms: number}} Sample */
/**
 * @typedef {object} Drain
 * @property {number} id
 * @property {string} kind
 * @property {"running" | "done" | "cancelled"} state
 * @property {string[]} nodes
 * @property {number} began_unix_ms
 * @property {number} ms
 * @property {boolean} [partial]
 * @property {number} copies
 * @property {number} copies_left
 * @property {number} bytes
 * @property {number} p99_before_ms
 * @property {number} worst_p99_before_ms
 * @property {number} worst_p99_ms
 * @property {{for: string, ms: number}[]} waits
 * @property {Sample[]} samples
 * @property {number} step_ms
 */

const TONES = { running: "busy", done: "good", cancelled: "drained" };

/** @type {(ms: number) => string} */
const seconds = (ms) => `${(ms / 1000).toFixed(ms < 100_000 ? 2 : 0)} s`;
/** @type {(ms: number) => string} */
const latency = (ms) => `${+ms.toFixed(1)} ms`;
/** @type {(d: Drain) => string} */
const nodesOf = ({ nodes }) => nodes.slice(0, 6).join(", ") + (nodes.length > 6 ? ` and ${nodes.length - 6} more` : "");

/** Makes the part of the cluster's page that lists the records, and draws the chosen one. At first that is the latest. */
export function drainRecords() {
  const [rows, waits, title] = [h("div.scroll"), h("div.waits"), h("h2")], [copies, p99] = [h("div.chart"), h("div.chart")];
  const drawing = h("div.record", h("div.title", title), h("div.thirds",
    card("Copies left", [], copies), card("Confirm p99 on the worst node", [], p99), card("It waited for", [], waits)));
  const element = card("Drains and repairs", [], rows, drawing);
  /** @type {Drain[]} */
  let all = [];
  let chosen = 0, isWhole = false;

  function draw() {
    const d = all.find(({ id }) => id === chosen) ?? all[0];
    drawing.hidden = !d;
    if (!d) return show(rows, h("p.quiet", "None is on record."));
    const choose = (/** @type {number} */ id) => () => { chosen = id; draw(); };
    show(rows, table(["Began", "Kind", "Nodes", "State", "#Took", "#Copies", "#Size", "#Usual p99 before", "#Worst before", "#Worst in it"], all.slice(0, isWhole ? undefined : LISTED_MAX).map((r) => [
      button(r === d ? "link.chosen" : "link", moment(r.began_unix_ms), choose(r.id)), r.kind, nodesOf(r), h(`span.pill.${TONES[r.state]}`, r.state), seconds(r.ms),
      r.copies_left ? `${number(r.copies - r.copies_left)} of ${number(r.copies)}` : number(r.copies), r.bytes < 0 ? "?" : size(r.bytes),
      ...[r.p99_before_ms, r.worst_p99_before_ms, r.worst_p99_ms].map((ms) => (ms ? latency(ms) : "–")),
    ])), !isWhole && all.length > LISTED_MAX && button("link", `Show ${count(all.length - LISTED_MAX, "older one")}`, () => { isWhole = true; draw(); }));
    show(title, `The ${d.kind} of ${nodesOf(d)}, from ${moment(d.began_unix_ms)}`, d.partial && h("span.quiet", " (it was under way when this record began)"));
    show(waits, d.waits.filter((w) => w.ms >= WAIT_MIN_MS).toSorted((a, b) => b.ms - a.ms).map((w) => h("div", h("p", h("b", seconds(w.ms)), ` ${w.for}`), h("progress", { max: d.ms, value: w.ms }))));
    const samples = d.samples.map((s) => ({ ...s, at: d.began_unix_ms + s.ms })), gapMs = Math.max(2000, 3 * d.step_ms);
    const options = { spanMinMs: 1000, marks: d.state === "running" ? [d.began_unix_ms] : [d.began_unix_ms, d.began_unix_ms + d.ms] };
    drawChart(copies, samples, (/** @type {Sample} */ s) => (s.ms < 0 ? undefined : s.copies_left), "busy", number, gapMs, options);
    drawChart(p99, samples, (/** @type {Sample} */ s) => s.p99_ms || undefined, "active", latency, gapMs, options);
  }

  return {
    element,
    async refresh() {
      try {
        all = (await api("GET v1/drains")).drains;
        draw();
      } catch (error) {
        show(rows, h("p.quiet", `They cannot be read just now: ${/** @type {Error} */ (error).message}`));
      }
    },
  };
}
