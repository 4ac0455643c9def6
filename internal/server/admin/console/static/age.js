// Says how old the page is. A node that freezes sends no error, so this goes by the clock and not by failures.

import { $, clock, duration, h, show } from "./common.js";

const GRACE_MS = 3000;
const TICK_MS = 500;

/** Something that is fetched again and again. */
class Source {
  /** When what is shown arrived, or zero. */
  heardAt = 0;
  /** When the next answer is late. */
  dueAt = Infinity;

  /** Notes that nothing is shown yet, and that the first request goes out. */
  reset() {
    this.heardAt = 0;
    this.dueAt = Date.now() + GRACE_MS;
  }

  /** @param {number} pauseMs the time until the next request */
  heard(pauseMs) {
    this.heardAt = Date.now();
    this.dueAt = this.heardAt + pauseMs + GRACE_MS;
    drawAge();
  }

  failed() {
    this.dueAt = 0;
    drawAge();
  }

  get isStale() {
    return Date.now() > this.dueAt;
  }

  /** @returns {string} */
  get age() {
    return duration((Date.now() - this.heardAt) / 1000);
  }
}

export const statusAge = new Source(), pageAge = new Source();

function drawAge() {
  // The cluster's page shows both, and so is as old as the one that is late.
  const shown = $("cluster")?.hidden || (pageAge.isStale && pageAge.heardAt > 0 && !statusAge.isStale) ? pageAge : statusAge;
  document.body.classList.toggle("stale", shown.isStale);
  document.body.classList.toggle("stale-status", statusAge.isStale);
  if (statusAge.isStale) {
    $("health")?.setAttribute("class", "pill bad");
    show($("health"), statusAge.heardAt ? `No answer for ${statusAge.age}` : "No answer");
  }
  show($("as-of"), shown.heardAt > 0 && `as of ${clock(shown.heardAt)}`);
  show($("age"), shown.isStale && shown.heardAt > 0 && h("p.notice.bad", `What you see is ${shown.age} old, and may no longer be so. If this lasts, open the console of another node.`));
}

setInterval(drawAge, TICK_MS);
document.addEventListener("visibilitychange", drawAge);
