// A queue's figures are true, or say that they are bounds.

const amqp = require("amqplib");
const { api, open, page, play, see } = require("./browser.js");

const figure = (name) => page.locator("section.figures > *").filter({ hasText: name });

/** Declares a queue with keys, and returns a channel with a function that publishes to it. */
async function keyedQueue(name) {
  await api(`PUT /api/queues/%2F/${name}`, { arguments: { "x-group-header": "key" } });
  const ch = await (await amqp.connect(process.env.AMQP_URL)).createConfirmChannel();
  const send = async (...keys) => {
    for (const key of keys) ch.sendToQueue(name, Buffer.from(key), { headers: { key } });
    await ch.waitForConfirms();
  };
  return { ch, send };
}

async function keysThatTheQueueHasNotReachedAreABound() {
  const { ch, send } = await keyedQueue("behind");
  await send("a", "b", ...Array(100).fill("a"));
  await ch.get("behind");
  await open("queue?name=behind");
  for (const text of ["not known yet", "0 to 101 messages behind them"]) await see(text, figure("Blocked keys"));
  await ch.get("behind");
  for (const text of [/^1$/, /^100 messages behind them/]) await see(text, figure("Blocked keys"));
}

async function aStuckKeyAgesWhileOthersFlow() {
  const { ch, send } = await keyedQueue("stuck");
  await send("a", "a");
  await ch.consume("stuck", (m) => m.content.toString() === "a" || ch.ack(m));
  const flow = setInterval(() => send("b"), 100);
  await open("queue?name=stuck");
  await see(/^([89]|[1-5]\d)\s?s$/, figure("Oldest"));
  clearInterval(flow);
}

play(keysThatTheQueueHasNotReachedAreABound, aStuckKeyAgesWhileOthersFlow);
