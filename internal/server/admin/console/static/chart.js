// A line over time.

import { card, duration, h, number, rate } from "./common.js";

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

export function drawChart(parent, samples, valueOf, tone, format) {
  const width = parent.clientWidth, height = parent.clientHeight, floor = height - BOTTOM;
  const now = samples.at(-1).at;
  const span = Math.max(SPAN_MIN_MS, now - samples[0].at);
  const top = ceiling(Math.max(...samples.map(valueOf)));
  const x = (at) => width - ((now - at) / span) * (width - LEFT);
  const y = (value) => floor - (value / top) * (floor - TOP);
  const points = samples.map((s) => `${x(s.at).toFixed(1)},${y(valueOf(s)).toFixed(1)}`).join(" ");
  parent.replaceChildren(svg("svg", { width, height, class: tone, role: "img", "aria-label": `Now ${format(valueOf(samples.at(-1)))}` },
    ...[0, top / 2, top].flatMap((value) => [
      svg("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
      svg("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, format(value)),
    ]),
    svg("text", { x: LEFT, y: height - 2 }, `${duration(span / 1000)} ago`),
    svg("text", { x: width, y: height - 2, "text-anchor": "end" }, "now"),
    svg("polygon", { class: "area", points: `${x(samples[0].at)},${floor} ${points} ${width},${floor}` }),
    svg("polyline", { class: "trace", points })));
}

/** Asks a node for the samples that it has of the last ten minutes. */
export const SAMPLES = "lengths_age=600&lengths_incr=5&msg_rates_age=600&msg_rates_incr=5";

const short = new Intl.NumberFormat("en", { notation: "compact" }).format;

const lengthsOf = (samples) => samples.map((s) => ({ at: s.timestamp, value: s.sample }));

/** A sample's rate is that of its last moments, so a burst before them shows only in the counter. */
function ratesOf(samples) {
  let highest = samples[0].sample; // The counter falls when a queue is deleted, and for a moment under a new metadata leader.
  return samples.map((s, i) => {
    const rise = Math.max(0, s.sample - highest);
    highest += rise;
    return { at: s.timestamp, value: s.rate || (rise && (1000 * rise) / (s.timestamp - samples[i - 1].timestamp)) };
  });
}

/** Makes the charts of a queue, a vhost or the cluster. draw takes its lengths and its message_stats. */
export function trafficCharts() {
  const [held, published, delivered] = ["Messages held", "Published a second", "Delivered a second"].map((title) => {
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
        drawChart(chart, points, (p) => p.value, tone, short);
      },
    };
  });
  return {
    element: h("div.thirds.low", held.element, published.element, delivered.element),
    draw(lengths, stats = {}) {
      held.draw(lengths.messages_details, lengthsOf, "busy", number);
      published.draw(stats.publish_details, ratesOf, "active", rate);
      delivered.draw(stats.deliver_get_details, ratesOf, "good", rate);
    },
  };
}
