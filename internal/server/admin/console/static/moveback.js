// Moving a queue's dead letters back.

import { follow } from "./api.js";
import { count, h, number, placed } from "./common.js";
import { form } from "./dialogs.js";

const STOP = "Stop before the first, and leave them untouched", PASS = "Go past them, which flags them as redelivered";

/** @typedef {{moved: number, left: number, left_because?: string, untouched?: number, waiting?: number, total?: number}} Account */

/**
 * @param {() => string} at gives the queue's path
 * @param {string} vhost
 * @param {string} name
 */
export function moveBack(at, vhost, name) {
  form(`Move the dead letters in ${placed({ vhost, name })} back`, [
    "Each goes to the end of the queue in which it last died, with the exchange and routing key that it had there. First mend what killed them.",
    { name: "most", label: "How many", type: "number", min: 1, placeholder: "all" },
    { name: "others", label: "Messages that are no dead letters", options: [STOP, PASS] },
  ], "Move back", async ({ most, others }, { signal, report }) => {
    let moved = 0;
    const draw = (/** @type {Account} */ now) => {
      moved = now.moved;
      report(h("progress", { max: now.total, value: moved + now.left }), `Moved ${number(moved)} of ${number(now.total)}. Cancel stops it.`);
    };
    try {
      return outcome(await follow(`POST ${at()}/move-back`, { count: +most, pass_others: others === PASS }, signal, draw));
    } catch (error) {
      const done = `At least ${count(moved, "message")} went back, and the rest stay in ${name}.`;
      if (signal.aborted) return `Stopped. ${done}`;
      throw Object.assign(/** @type {Error} */ (error), { details: moved > 0 && [h("p", done)] });
    }
  });
}

/** @type {(account: Account) => string} */
const outcome = ({ moved, left, left_because: because = "their queues are gone, full or not yours", untouched, waiting }) => [
  `Moved ${count(moved, "message")} back.`,
  left && `Left ${number(left)}: ${because}.`,
  waiting && `Could not try ${count(waiting, "message")}, because of a pause before a retry, or an earlier message with the same key.`,
  untouched && `Stopped at a message that is no dead letter, and left ${count(untouched, "message")} untouched.`,
].filter(Boolean).join(" ");
