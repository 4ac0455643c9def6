// An operator looks for missing messages, a loud client, a dead node's repair and the cost of a drain.
// It also needs OTHER_PID and OTHER_NAME, of a node that it freezes for good.

const assert = require("node:assert/strict");
const amqp = require("amqplib");
const { admin, api, click, dialog, logIn, open, page, picture, play, row, see, submit, visit } = require("./browser.js");

const connect = (name) => amqp.connect(process.env.AMQP_URL, { clientProperties: { connection_name: name } });

async function missingMessagesAreFound() {
  const connection = await connect("label-printer"), channel = await connection.createConfirmChannel();
  await channel.assertQueue("Parcels", { arguments: { "x-max-length": 3 } });
  for (let i = 0; i < 10; i++) channel.sendToQueue("Parcels", Buffer.from("m"));
  for (let i = 0; i < 12; i++) channel.publish("amq.direct", "parcles", Buffer.from("m"));
  await channel.waitForConfirms();
  channel.reject(await channel.get("Parcels"), false);
  await open("drops");
  await see(/^12$/, row("unroutable").filter({ hasText: /"parcles".*label-printer/ }));
  await see(/^7$/, row("maxlen"));
  await see("label-printer", row("rejected"));
  await picture("drops");
  await page.getByLabel("Search drops").fill("no such key");
  await see(/Nothing that was counted matches "no such key" since/);
  await page.getByLabel("Search drops").fill("parcles");
  await see(/^12$/, row("unroutable"));

  await visit("Queues");
  await page.getByLabel("Search Queues").fill("pARC");
  await see("1–1 of 1");
  await visit("Parcels");
  await see(/^7$/, row("maxlen"));
  await channel.deleteQueue("Parcels");
  await see("There is no such queue.");
  await see("label-printer", row("queue_deleted"));
  assert.doesNotMatch(await page.locator("main").innerText(), /other node|Purge/);
  await picture("deleted-queue");
  await connection.close();
}

async function aLateRefusalUndoesNoLogin() {
  await open("queues");
  await click("Log out");
  let refused;
  const refusal = new Promise((resolve) => (refused = resolve));
  await page.route("**/api/whoami", async (route) => {
    await page.waitForTimeout(1000);
    await route.fulfill({ status: 401, json: { error: "not_authorized", reason: "Login failed" } });
    refused();
  }, { times: 1 });
  await logIn(admin.username, "wrong");
  await logIn(admin.username, decodeURIComponent(admin.password));
  await refusal;
  await visit("Exchanges");
  await see("amq.direct");
}

async function theLoudClientIsFound() {
  const [loud, soft] = [await connect("loud"), await connect("soft")], channels = [await loud.createChannel(), await soft.createChannel()];
  const timer = setInterval(() => {
    for (let i = 0; i < 20; i++) channels[0].publish("amq.fanout", "", Buffer.alloc(100));
    channels[1].checkExchange("amq.topic").catch(() => {});
  }, 50);
  await open("busiest");
  const firstConnection = page.locator(".card", { has: page.getByRole("heading", { name: "Connections" }) }).locator("tbody tr").first();
  await see("loud", firstConnection);
  await picture("busiest");
  await page.getByLabel("Rank by").selectOption("declares");
  await see("soft", firstConnection);
  clearInterval(timer);
  await Promise.all([loud.close(), soft.close()]);
}

async function formsSayWhereTheyAct() {
  const vhost = "team%20a%20", tabbed = "a%09b";
  for (const name of ["team%20a", vhost]) await api(`PUT /api/vhosts/${name}`, {});
  await api(`PUT /api/queues/${vhost}/${tabbed}`, {});
  await open("queues");
  await page.getByLabel("Vhost").selectOption({ value: "team a " });
  await page.reload();
  await see("1–1 of 1");
  assert.equal(await page.getByLabel("Vhost").inputValue(), "team a ");
  await click("Declare a queue…");
  assert.deepEqual(await dialog().getByRole("option").allTextContents(), ["/", "team a", "team a␣"]);
  await click("Cancel", dialog());
  await visit("a\\u{9}b");
  for (const action of ["Publish…", "Bind…", "Move dead letters back…"]) {
    await click(action);
    await see("in vhost team a␣", dialog());
    await click("Cancel", dialog());
  }
  await click("Purge…");
  await submit("Purge", { "To confirm, type its name as a": "a\\u{9}b" }, "The queue is purged");
  await page.getByLabel("Vhost").selectOption("");
}

async function aPolicyThatTiesIsQuestioned() {
  await api("PUT /api/queues/%2F/capped", {});
  await api("PUT /api/policies/%2F/limit", { pattern: "^capped", definition: { "max-length": 100 } });
  while (!(await api("GET /api/queues/%2F/capped")).includes('"policy":"limit"')) await page.waitForTimeout(100);
  await open("policies");
  await page.getByRole("button", { name: "Add…" }).first().click();
  for (const [label, value] of Object.entries({ Name: "expiry", Pattern: "^cap", Definition: '{"message-ttl": 5000}' })) await dialog().getByLabel(new RegExp(`^${label}`)).fill(value);
  await click("Save", dialog());
  await see(/1 queue of policy limit would lose its settings.*max-length 100/, dialog());
  await picture("tie");
  assert.doesNotMatch(await api("GET /api/policies"), /expiry/);
  await submit("Save");
  assert.match(await api("GET /api/policies"), /expiry/);
}

async function aDeadNodeSaysWhenItsRepairStartsAndItsDrainIsKept() {
  const { OTHER_PID, OTHER_NAME: dead } = process.env;
  for (let i = 0; i < 20; i++) await api(`PUT /api/queues/%2F/q${i}`, {});
  await open("cluster");
  await see("Converged");
  process.kill(+OTHER_PID, "SIGSTOP");
  await see(new RegExp(`${dead}, whose repair starts in \\d+ s`));
  assert.doesNotMatch(await page.locator("body").innerText(), /settled/);
  await page.locator("#risks button.link").first().click();
  await see(new RegExp(`node ${dead} is down, and its copies will be replaced in \\d+ s`), dialog());
  await dialog().locator("p .member.down", { hasText: dead }).waitFor();
  await picture("dead-copy");
  await click("Close", dialog());

  await api("POST /v1/drain", { nodes: [dead] });
  await see("done", row(dead).filter({ hasText: "drain" }));
  await see("Worst before");
  const traced = async () => (await page.locator("#progress .trace").evaluateAll((lines) => lines.reduce((n, line) => n + line.points.length, 0)));
  const before = await traced();
  await page.reload();
  await see(`The drain of ${dead}`);
  await see(/^\d+ at \d+:\d\d:\d\d/, page.locator(".record"));
  await page.locator("#progress .trace").first().waitFor({ state: "attached" }); // A flat line has no height.
  assert.ok(await traced() >= before);
  await picture("drain-record");
}

play(missingMessagesAreFound, aLateRefusalUndoesNoLogin, theLoudClientIsFound, formsSayWhereTheyAct, aPolicyThatTiesIsQuestioned, aDeadNodeSaysWhenItsRepairStartsAndItsDrainIsKept);
