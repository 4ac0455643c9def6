// The console shows what is known, and how old that is. OWN_PID is the process of its node, and OTHER_PID that of another.

const assert = require("node:assert/strict");
const { api, click, dialog, newTab, open, page, picture, play, row, see } = require("./browser.js");

async function aPreviewSaysThatMovesArePaused() {
  await api("POST /v1/moves", { paused: true });
  await open("cluster");
  await page.getByRole("button", { name: "Drain…" }).last().click();
  await see("would move", dialog());
  await picture("paused");
  assert.match(await dialog().innerText(), /Moves are paused/);
  assert.doesNotMatch(await dialog().innerText(), /Nothing would block it/);
  await click("Cancel");
  await api("POST /v1/moves", { paused: false });
}

async function aListShowsWhatOthersChange() {
  await open("policies");
  await see("There are none");
  await api("PUT /api/policies/%2F/theirs", { pattern: "^none$", definition: { "max-length": 1 } });
  await row("theirs").waitFor();
}

/** The samples are moved into the past on their way to the browser, which saves waiting. */
async function aChartLeavesOutTimeThatWasNotSampled() {
  await page.route("**/api/overview*", async (route) => {
    const json = await (await route.fetch()).json(), samples = json.queue_totals?.messages_details.samples;
    if (samples) samples.splice(1, Infinity, ...[5, 200, 205].map((ago) => ({ ...samples[0], sample: ago, timestamp: samples[0].timestamp - 1000 * ago })));
    await route.fulfill({ json });
  });
  await open("queues");
  const lines = page.locator(".card", { hasText: "Messages held" }).locator("visible=true").locator(".trace");
  await lines.first().waitFor({ state: "attached" });
  await picture("gap");
  assert.equal(await lines.count(), 2);
  await page.unrouteAll({ behavior: "wait" });
}

async function aQueueThatOnlyRepeatsShowsRedeliveriesAndNoAcks() {
  await api("PUT /api/queues/%2F/looping", { durable: true });
  await api("POST /api/exchanges/%2F/amq.default/publish", { routing_key: "looping", payload: "job", payload_encoding: "string", properties: {} });
  await open("queues");
  const figure = (title) => page.locator(".card", { hasText: title }).locator("visible=true").locator("strong").innerText();
  for (const deadline = Date.now() + 30_000; !/[1-9]/.test(await figure("Redeliveries/s"));) {
    assert.ok(Date.now() < deadline, "no redelivery shows");
    await api("POST /api/queues/%2F/looping/get", { count: 1, ackmode: "ack_requeue_true", encoding: "auto" });
  }
  await picture("redeliveries");
  assert.equal(Number(await figure("Acks/s")), 0);
  await api("DELETE /api/queues/%2F/looping");
}

async function aFrozenNodeIsNoticed() {
  await open("policies");
  await see("Operator policies");
  await see("There are none");
  const other = await newTab();
  await open("cluster");
  await see("Converged");
  process.kill(+process.env.OWN_PID, "SIGSTOP");
  try {
    const timeout = 15_000; // A request fails by itself after 35 s.
    await page.getByText(/No answer for ([6-9]|\d\d) s/).waitFor({ timeout });
    for (const tab of [page, other]) await tab.getByText(/What you see is \d+ s old/).waitFor({ timeout });
    await picture("frozen");
  } finally {
    process.kill(+process.env.OWN_PID, "SIGCONT");
  }
  await see("the process stood still");
  await page.getByText("What you see is").waitFor({ state: "detached" });
  assert.ok(await page.locator("#progress .trace").count() > 1);
}

async function theQueuesOfADeadNodeAreNamed() {
  for (let i = 0; i < 20; i++) await api(`PUT /api/queues/%2F/q${i}`, {});
  await api("POST /v1/moves", { paused: true });
  await api("POST /v1/drain", { nodes: [process.env.OTHER_NAME] }); // Its queues are then pending, and not degraded.
  await open("cluster");
  process.kill(+process.env.OTHER_PID, "SIGSTOP");
  await see("on nodes that are down");
  await page.locator("#risks .notice", { hasText: "on nodes that are down" }).getByRole("button", { name: /^q\d+$/ }).first().waitFor();
  await picture("at-risk");
  await open("connections");
  await see(`This lacks the clients of ${process.env.OTHER_NAME}`);
}

play(aPreviewSaysThatMovesArePaused, aListShowsWhatOthersChange, aChartLeavesOutTimeThatWasNotSampled, aQueueThatOnlyRepeatsShowsRedeliveriesAndNoAcks,
  aFrozenNodeIsNoticed, theQueuesOfADeadNodeAreNamed);
