// A line over time.

import { card, clock, h, number, rate } from "./common.js";

const SPAN_MIN_MS = 10_000;
const LEFT = 48, BOTTOM = 20, TOP = 6;

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Rounds up to a number whose half is round too. */
function ceiling(value) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return [2, 4, 6, 8, 10].map((n) => n * unit).find((top) => top >= value);
}

/**
 * Splits samples into runs that may be joined by a line.
 * @param {{at: number, value?: number}[]} points
 * @param {number} gapMs
 * @returns {{at: number, value: number}[][]}
 */
function runsOf(points, gapMs) {
  const runs = [];
  for (const [i, point] of points.entries()) {
    if (point.value === undefined) continue;
    if (points[i - 1]?.value === undefined || point.at - points[i - 1].at > gapMs) runs.push([]);
    runs.at(-1).push(point);
  }
  return runs;
}

const TIME_LABEL_WIDTH = 85;
const pointers = new WeakMap(); // how far from each chart's left edge the pointer is, while it is there

/** Returns round times within a span, as many as there is room to label. */
function ticks(end, span, width) {
  const stepMs = 1000 * ([1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 21_600].find((s) => span / (1000 * s) <= width / TIME_LABEL_WIDTH) ?? 86_400);
  const last = Math.floor(end / stepMs) * stepMs;
  return Array.from({ length: Math.floor((last - end + span) / stepMs) + 1 }, (_, i) => last - i * stepMs);
}

/**
 * Leaves a gap where valueOf gives undefined, and between samples that are more than gapMs apart. It draws a dashed line at each of marks.
 * It labels the peak with its value and time, or the sample that the pointer is nearest to.
 */
export function drawChart(parent, samples, valueOf, tone, format, gapMs, { spanMinMs = SPAN_MIN_MS, marks = /** @type {number[]} */ ([]) } = {}) {
  const width = parent.clientWidth, height = parent.clientHeight, floor = height - BOTTOM;
  const end = samples.at(-1).at, latest = valueOf(samples.at(-1));
  const span = Math.max(spanMinMs, end - samples[0].at);
  const runs = runsOf(samples.map((s) => ({ at: s.at, value: valueOf(s) })), gapMs);
  const top = ceiling(Math.max(...runs.flat().map((p) => p.value)));
  const x = (at) => width - ((end - at) / span) * (width - LEFT);
  const y = (value) => floor - (value / top) * (floor - TOP);
  const reading = svg("g", {});
  parent.replaceChildren(svg("svg", { width, height, class: tone, role: "img", "aria-label": `Latest: ${latest === undefined ? "none" : format(latest)}` },
    ...[0, top / 2, top].flatMap((value) => [
      svg("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
      svg("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, format(value)),
    ]),
    ...ticks(end, span, width - LEFT).flatMap((at) => [
      svg("line", { x1: x(at), x2: x(at), y1: floor, y2: floor + 5 }),
      svg("text", { x: Math.min(x(at), width - 26), y: height - 2, "text-anchor": "middle" }, clock(at)),
    ]),
    ...marks.map((at) => svg("line", { class: "mark", x1: x(at), x2: x(at), y1: TOP, y2: floor })),
    ...runs.flatMap((run) => {
      const points = [run[0], ...run].map((p) => `${x(p.at).toFixed(1)},${y(p.value).toFixed(1)}`).join(" "); // A lone sample is a dot.
      return [
        svg("polygon", { class: "area", points: `${x(run[0].at)},${floor} ${points} ${x(run.at(-1).at)},${floor}` }),
        svg("polyline", { class: "trace", points }),
      ];
    }), reading));

  const points = runs.flat(), least = (distance) => points.reduce((best, p) => (distance(p) < distance(best) ? p : best));
  function label() {
    if (!points.length) return;
    const pointer = pointers.get(parent), { at, value } = least((p) => (pointer === undefined ? -p.value : Math.abs(x(p.at) - pointer)));
    const isLeft = x(at) < (width + LEFT) / 2;
    reading.replaceChildren(...(pointer === undefined && !value ? [] : [
      svg("circle", { cx: x(at), cy: y(value), r: 3.5 }),
      svg("text", { class: "reading", x: x(at) + (isLeft ? 7 : -7), y: Math.max(y(value) - 7, 4), "text-anchor": isLeft ? "start" : "end" }, `${format(value)} at ${clock(at)}`),
    ]));
  }
  parent.onpointermove = (event) => label(pointers.set(parent, event.clientX - parent.getBoundingClientRect().left));
  parent.onpointerleave = () => label(pointers.delete(parent));
  label();
}

/** Asks a node for the samples that it has of the last ten minutes. */
export const SAMPLES = "lengths_age=600&lengths_incr=5&msg_rates_age=600&msg_rates_incr=5";

const SAMPLE_GAP_MS = 12_000; // more than two of those steps

const short = new Intl.NumberFormat("en", { notation: "compact" }).format;

const lengthsOf = (samples) => samples.map((s) => ({ at: s.timestamp, value: s.sample }));

/** A sample's rate is that of its last moments, so a burst before them shows only in the counter. */
function ratesOf(samples) {
  let highest = samples[0].sample; // The counter falls when a queue is deleted, and for a moment under a new metadata leader.
  return samples.map((s, i) => {
    const rise = Math.max(0, s.sample - highest);
    highest += rise;
    const sinceMs = s.timestamp - samples[i - 1]?.timestamp; // After a gap, nobody knows when the counter rose.
    return { at: s.timestamp, value: s.rate || (sinceMs <= SAMPLE_GAP_MS ? (1000 * rise) / sinceMs : 0) };
  });
}

/** Makes the charts of a queue, a vhost or the cluster. draw takes its lengths and its message_stats. */
export function trafficCharts() {
  const titles = ["Messages held", "Published/s", "Delivered/s", "Acks/s", "Redeliveries/s"];
  const [held, published, delivered, acked, redelivered] = titles.map((title) => {
    const now = h("strong"), chart = h("div.chart");
    return {
      element: card(title, [h("span.gap"), now], chart),
      draw({ samples } = {}, pointsOf, tone, format) {
        if (!samples) {
          now.textContent = "?";
          return;
        }
        const points = pointsOf(samples.toReversed());
        now.textContent = format(points.at(-1).value);
        drawChart(chart, points, (p) => p.value, tone, short, SAMPLE_GAP_MS);
      },
    };
  });
  return {
    element: h("div.thirds.low", held.element, published.element, delivered.element, acked.element, redelivered.element),
    draw(lengths, stats = {}) {
      held.draw(lengths.messages_details, lengthsOf, "busy", number);
      published.draw(stats.publish_details, ratesOf, "active", rate);
      delivered.draw(stats.deliver_get_details, ratesOf, "good", rate);
      acked.draw(stats.ack_details, ratesOf, "good", rate);
      redelivered.draw(stats.redeliver_details, ratesOf, "busy", rate);
    },
  };
}
