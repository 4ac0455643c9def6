// The console changes only what it was asked to, and exactly as it was asked.

const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const amqp = require("amqplib");
const { api, click, dialog, open, page, picture, play, row, see, submit } = require("./browser.js");

const policy = (length) => ({ pattern: "^jobs$", definition: { "max-length": length } });
const peek = (queue, count) => api(`POST /api/queues/%2F/${queue}/peek`, { count, truncate: 100 });
const channel = async () => (await amqp.connect(process.env.AMQP_URL)).createConfirmChannel();

async function addingRefusesANameThatIsTaken() {
  const taken = {
    "users/bob": { password: "first", tags: "monitoring" }, "permissions/%2F/bob": { configure: "", write: "", read: "^mine" },
    "vhosts/shop": { description: "first" }, "policies/%2F/taken": policy(7), "operator-policies/%2F/taken": policy(7),
    "exchanges/%2F/taken": { type: "direct" }, "queues/%2F/taken": {},
  };
  for (const [path, body] of Object.entries(taken)) await api(`PUT /api/${path}`, body);
  const before = await api("GET /api/definitions"), another = { Name: "taken", Pattern: ".*", Definition: '{"max-length": 1}' };
  for (const [hash, opener, nth, action, fields] of [
    ["access", "Add a user…", 0, "Save", { Name: "bob", Password: "second" }],
    ["access", "Grant…", 0, "Save", { User: "bob" }],
    ["access", "Add a vhost…", 0, "Save", { Name: "shop", Description: "second" }],
    ["policies", "Add…", 0, "Save", another], ["policies", "Add…", 1, "Save", another],
    ["exchanges", "Declare an exchange…", 0, "Declare", { Name: "taken" }], ["queues", "Declare a queue…", 0, "Declare", { Name: "taken" }],
  ]) {
    await page.goto(`${process.env.CONSOLE_URL}/#${hash}`);
    await page.locator("#vhost option", { hasText: "shop" }).waitFor({ state: "attached" });
    await page.getByRole("button", { name: opener }).nth(nth).click();
    await submit(action, fields, "exists already");
  }
  assert.equal(await api("GET /api/definitions"), before);
}

async function anEditOfWhatHasChangedIsRefused() {
  const path = "/api/policies/%2F/limit";
  await api(`PUT ${path}`, policy(10));
  await open("policies");
  await row("^jobs$").filter({ hasText: /^limit/ }).getByRole("button", { name: "Edit…" }).click();
  await dialog().getByLabel("Priority").fill("5");
  await api(`PUT ${path}`, policy(5000));
  await click("Save", dialog());
  await see("has changed since it was read", dialog());
  await see(/It is now: .*max-length 5000/, dialog());
  await picture("changed");
  assert.equal(await dialog().getByLabel("Priority").inputValue(), "5");
  assert.match(await api(`GET ${path}`), /"priority":0,"definition":\{"max-length":5000\}/);
  await submit("Replace that with mine", { Definition: '{"max-length": 1234567890123456789}' });
  await see("1234567890123456789");
  await click("Edit…", row("1234567890123456789"));
  await submit("Save", { Priority: "6" });
  assert.match(await api(`GET ${path}`), /"priority":6,"definition":\{"max-length":1234567890123456789\}/);

  await api("PUT /api/users/eve", { password: "first", tags: "" });
  for (const [i, [hash, text, opener, action, setting, body]] of [
    ["policies", "1234567890123456789", "Delete…", "Delete", "policies/%2F/limit", policy],
    ["access", /^eve.*Delete/, "Edit…", "Save", "users/eve", (n) => ({ tags: `t${n}` })],
    ["access", /^eve.*Delete/, "Delete…", "Delete", "users/eve", (n) => ({ tags: `t${n}` })],
    ["access", /^eve.*Revoke/, "Edit…", "Save", "permissions/%2F/eve", (n) => ({ read: `r${n}` })],
    ["access", /^eve.*Revoke/, "Revoke…", "Revoke", "permissions/%2F/eve", (n) => ({ read: `r${n}` })],
  ].entries()) {
    await api("PUT /api/permissions/%2F/eve", { read: "first" });
    await page.goto(`${process.env.CONSOLE_URL}/#${hash}`);
    await click(opener, row(text));
    await dialog().getByRole("button", { name: action, exact: true }).waitFor();
    await api(`PUT /api/${setting}`, body(770 + i));
    await submit(action, {}, "has changed since it was read");
    assert.match(await api(`GET /api/${setting}`), new RegExp(`${770 + i}`));
  }
}

async function aUserWhoCouldNotLogInIsRefused() {
  await open("access");
  for (const [Name, Tags, refusal] of [["dan", "admin", "would allow nothing"], ["a:b", "management", "with a colon"]]) {
    await click("Add a user…");
    await submit("Save", { Name, Password: "secret", Tags }, refusal);
  }
}

async function valuesAreExactOrRefused() {
  await api("PUT /api/queues/%2F/exact", { arguments: { "x-max-length": 1, "x-overflow": "reject-publish" } });
  await open("queue?name=exact");
  for (const [Properties, outcome] of [
    ['{"colour": "red"}', 'no property "colour"'],
    ['{"headers": {"id": 12345678901234567890123}}', "does not fit a 64-bit integer"],
    ['{"headers": {"id": 1, "id": 2}}', "given twice"],
    ['{"headers": {"id": 1234567890123456789, "ratio": 1.0, "text": "5"}}', "The message is saved."],
    ["{}", "at its limit of length"],
  ]) {
    await click("Publish…");
    await submit("Publish", { Body: "m", Properties }, outcome);
  }
  assert.match(await peek("exact", 10), /^\[\{[^[]*"headers":\{"id":1234567890123456789,"ratio":1\.0,"text":"5"\}/);
  await click("Look at");
  await see('id 1234567890123456789ratio 1.0text "5"');
  await picture("exact");
  await api("DELETE /api/queues/%2F/exact/contents");
  await click("Publish…");
  await submit("Publish", { Body: "AP8=", Encoding: "base64" }, "The message is saved.");
  assert.deepEqual([...(await (await channel()).get("exact")).content], [0, 255]);
}

/** Has so many messages of the queue NAME.work die into NAME. */
async function kill(ch, name, count) {
  await ch.assertQueue(name);
  await ch.assertQueue(`${name}.work`, { deadLetterExchange: "", deadLetterRoutingKey: name });
  const before = (await ch.checkQueue(name)).messageCount;
  for (let i = 0; i < count; i++) ch.sendToQueue(`${name}.work`, Buffer.from("letter"));
  await ch.waitForConfirms();
  const { consumerTag } = await ch.consume(`${name}.work`, (m) => ch.reject(m, false));
  while ((await ch.checkQueue(name)).messageCount < before + count) await sleep(20);
  await ch.cancel(consumerTag);
}

async function aMoveBackLeavesOtherMessagesAlone() {
  const ch = await channel();
  await kill(ch, "mixed", 2);
  for (let i = 0; i < 3; i++) ch.sendToQueue("mixed", Buffer.from("ordinary"));
  await ch.waitForConfirms();
  await kill(ch, "mixed", 1);
  await open("queue?name=mixed");
  await click("Move dead letters back…");
  await submit("Move back", {}, /Moved \d messages back\./);
  assert.deepEqual(JSON.parse(await peek("mixed", 10)).map((m) => m.redelivered), [false, false, false, false]);
  await click("Move dead letters back…");
  await submit("Move back", {}, "left 4 messages untouched");
  await click("Move dead letters back…");
  await submit("Move back", { Messages: { index: 1 } }, "Moved 1 message back. Left 3");
}

async function aMoveBackShowsProgressAndStops() {
  const LETTERS = 5000, ch = await channel();
  await kill(ch, "dead", LETTERS);
  await open("queue?name=dead");
  await click("Move dead letters back…");
  await click("Move back", dialog());
  await see(/Moved [\d,]+ of 5,000/, dialog());
  await picture("moving-back");
  await click("Cancel", dialog());
  await see(/Stopped\. At least [\d,]+ messages? went back/, dialog());
  while (!(await api("GET /v1/audit")).includes('back from queue \\"dead\\"')) await sleep(20); // The node has ended the move.
  const left = async () => (await ch.checkQueue("dead")).messageCount, moved = (await ch.checkQueue("dead.work")).messageCount;
  assert.ok(moved < LETTERS);
  while (moved + (await left()) < LETTERS) await sleep(20);
  assert.equal(moved + (await left()), LETTERS);
}

async function aPeekSaysThatItWasCutShort() {
  const ch = await channel();
  await ch.assertQueue("large");
  for (let i = 0; i < 500; i++) ch.sendToQueue("large", Buffer.alloc(10_000, "word "));
  await ch.waitForConfirms();
  await open("queue?name=large");
  await page.getByLabel("How many messages").selectOption("1000");
  await click("Look at");
  await see(/The first 4\d\d of 500 ready messages.*fewer than you asked for/);
}

play(addingRefusesANameThatIsTaken, anEditOfWhatHasChangedIsRefused, aUserWhoCouldNotLogInIsRefused, valuesAreExactOrRefused,
  aMoveBackLeavesOtherMessagesAlone, aMoveBackShowsProgressAndStops, aPeekSaysThatItWasCutShort);
