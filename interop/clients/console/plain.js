// The console leaves out nothing that an operator acts on. It also needs LEAVER, the name of the node of AMQP_URL.

const assert = require("node:assert/strict");
const amqp = require("amqplib");
const { api, click, dialog, open, page, play, see } = require("./browser.js");

const connect = (name) => amqp.connect(process.env.AMQP_URL, { clientProperties: { connection_name: name } });

async function theBusiestByEverythingHasTheClientWithMostBytes() {
  const [bulky, chatty] = [await connect("bulky"), await connect("chatty")], channels = [await bulky.createChannel(), await chatty.createChannel()];
  const timer = setInterval(() => {
    channels[0].publish("amq.fanout", "", Buffer.alloc(200_000));
    for (let i = 0; i < 5; i++) channels[1].publish("amq.fanout", "", Buffer.alloc(10));
  }, 200);
  await open("busiest");
  const card = page.locator(".card", { has: page.getByRole("heading", { name: "Connections" }) });
  await see("chatty", card);
  const first = card.locator("tbody tr").first().filter({ hasText: "bulky" });
  await click("Close…", first);
  for (const text of ["bulky", process.env.LEAVER]) await see(text, dialog());
  await click("Cancel", dialog());
  clearInterval(timer);
  await Promise.all([bulky.close(), chatty.close()]);
}

async function aLookKeepsTheOrderOfAKey() {
  await api("PUT /api/queues/%2F/steps", { arguments: { "x-group-header": "key", "x-delayed-retry-type": "all", "x-delayed-retry-min": 600_000 } });
  const connection = await connect("worker"), ch = await connection.createConfirmChannel();
  for (const [key, body] of [["a", "first of a"], ["b", "first of b"], ["a", "second of a"]]) ch.sendToQueue("steps", Buffer.from(body), { headers: { key } });
  await ch.waitForConfirms();
  ch.reject(await ch.get("steps"), true);
  await open("queue?name=steps");
  await see(/^1$/, page.locator("section.figures > *").filter({ hasText: "Waiting retries" }));
  await click("Look at");
  await see("The first 3 of 3");
  const bodies = await page.locator(".message pre").allTextContents();
  assert.deepEqual(bodies.filter((body) => body.endsWith("a")), ["first of a", "second of a"]);
  await connection.close();
}

// A drained node lets its clients go within seconds, so the status is made to say that they are still there.
async function aDrainedNodeSaysThatItStillHasClients() {
  let clients = 3;
  await page.route("**/v1/status*", async (route) => {
    const status = await (await route.fetch()).json();
    Object.assign(status.nodes.find((n) => n.name === process.env.LEAVER), { state: "drained", live: true, clients });
    await route.fulfill({ json: status });
  });
  await open("cluster");
  const tile = page.locator(".node.drained");
  await see("3 clients left", tile);
  clients = 0;
  await see("drained", tile);
  await page.unrouteAll({ behavior: "ignoreErrors" });
}

play(theBusiestByEverythingHasTheClientWithMostBytes, aLookKeepsTheOrderOfAKey, aDrainedNodeSaysThatItStillHasClients);
