// An operator's day in the console, in Chromium, beside an application that uses amqplib.

const assert = require("node:assert/strict");
const amqp = require("amqplib");
const { admin, click, dialog, logIn, newTab, page, picture, play, row, see, submit, visit } = require("./browser.js");

const HOSTILE = `<img src=x onerror=alert(1)> a/b?c#d %2F é`;

const firstQueueIs = (name) => page.locator("#page tbody tr:first-child a").filter({ hasText: name }).waitFor();

async function anAdministratorLetsATeamIn() {
  await page.goto(admin.origin);
  await logIn(admin.username, "wrong");
  await see("wrong user name or password");
  await picture("login");
  await logIn(admin.username, decodeURIComponent(admin.password));
  await see("Nodes live");
  await see("Published/s");
  await anUpgradeAwaitsFinalizing();
  await click("Pause moves");
  await see("Moves are paused");
  await click("Resume moves");
  await page.locator("button.node").first().click();
  await page.getByRole("button", { name: /^Maintenance/ }).click();
  await submit("Yes");
  await page.locator(".node.maintenance").waitFor();
  await picture("cluster");
  await page.getByRole("button", { name: /^End maintenance/ }).click();
  await submit("Yes");

  await visit("Queues");
  await click("Declare a queue…");
  await submit("Declare", { Name: "top-secret" });
  await visit("Access");
  await click("Add a vhost…");
  await submit("Save", { Name: "shop", Description: "The web shop" });
  await click("Add a user…");
  await submit("Save", { Name: "ann", Password: "pässword:1", Tags: "policymaker" });
  await page.locator("#vhost option", { hasText: "shop" }).waitFor({ state: "attached" });
  await click("Grant…");
  await submit("Save", { User: "ann", Vhost: "shop", Configure: "^(?!forbidden)" });
  await see("^(?!forbidden)");
  await picture("access");
  await click("Log out");
  await page.getByLabel("Password").waitFor();
  await page.reload();
  await page.getByLabel("Password").waitFor();
}

async function theTeamDeclaresItsQueues() {
  await logIn("ann", "pässword:1");
  await see("There are none");
  for (const name of ["Cluster", "Access"]) assert.equal(await page.getByRole("link", { name }).count(), 0);
  assert.deepEqual(await page.locator("#vhost option").allTextContents(), ["All vhosts", "shop"]);

  await visit("Exchanges");
  for (const [Name, Type] of [["events", "topic"], ["failed", "fanout"]]) {
    await click("Declare an exchange…");
    await submit("Declare", { Name, Type });
  }
  await row("events").waitFor();
  await picture("exchanges");
  await visit("Queues");
  await click("Declare a queue…");
  await submit("Declare", { Name: "forbidden" }, "refused for user 'ann'");
  await click("Declare a queue…");
  await submit("Declare", { Name: ".." }, "cannot address");
  for (const [Name, Arguments, from, key] of [[HOSTILE, "", "failed", ""], ["orders", '{"x-dead-letter-exchange": "failed"}', "events", "order.#"]]) {
    await visit("Queues");
    await click("Declare a queue…");
    await submit("Declare", { Name, Arguments });
    await click("Bind…");
    await submit("Bind", { "From exchange": from, "Routing key": key });
    await click("Unbind…");
    await click("Cancel");
  }
  await visit("Policies");
  await page.getByRole("button", { name: "Add…" }).click(); // Only an administrator sees the second.
  await submit("Save", { Name: "bounded", Pattern: "^orders$", Definition: '{"max-length": 1000}' });
  await click("Edit…");
  await submit("Save", { Definition: '{"max-length": 5000}' });
  await see("5000");
  await picture("policies");
  await click("Queues…");
  await see("1–1 of 1", dialog());
  await see("orders", dialog());
  await picture("policy-queues");
  await click("Close");
  await visit("Exchanges");
  await click("Bindings…", row("events"));
  await see("order.#", dialog());
  await picture("exchange-bindings");
  await click("Close");
}

async function theTeamFindsAndMendsABacklog() {
  const url = new URL(process.env.AMQP_URL);
  const connection = await amqp.connect({ hostname: url.hostname, port: url.port, username: "ann", password: "pässword:1", vhost: "shop" },
    { clientProperties: { connection_name: "order worker" } });
  const closed = new Promise((resolve) => connection.on("error", () => {}).on("close", resolve));
  const channel = await connection.createConfirmChannel();
  for (let i = 0; i < 30; i++) channel.publish("events", "order.new", Buffer.from(`{"order": ${i}}`), { contentType: "application/json" });
  await channel.waitForConfirms();
  for (let i = 0; i < 3; i++) channel.reject(await channel.get("orders"), false);

  await visit("Queues");
  await firstQueueIs("orders");
  await click("Ready ↓");
  await firstQueueIs(HOSTILE);
  await click("Oldest");
  await firstQueueIs("orders");
  assert.doesNotMatch(await page.content(), /top-secret/);
  await picture("queues");

  await visit(HOSTILE);
  await click("Look at");
  await see("rejected in orders");
  await picture("dead-letters");
  await click("Move dead letters back…");
  await submit("Move back", {}, "Moved 3 messages back.");

  await visit("Queues");
  await visit("orders");
  await click("Publish…");
  await submit("Publish", { Body: HOSTILE, Properties: '{"headers": {"by": "ann"}}' }, "The message is saved.");
  await page.getByLabel("How many messages").selectOption("100");
  await click("Look at");
  await see(HOSTILE);
  const shown = await page.locator(".message pre").allTextContents(), got = [];
  await new Promise((resolve) => channel.consume("orders", (m) => m && got.push(m) === 31 && resolve()));
  assert.deepEqual(got.map((m) => m.content.toString()), shown);
  assert.deepEqual(got.filter((m) => m.fields.redelivered), []);
  assert.deepEqual([shown[27], got[27].fields.exchange, got[27].fields.routingKey], ['{"order": 0}', "events", "order.new"]);
  await page.getByLabel("How many messages").selectOption("10");
  await click("Look at");
  await row("order worker").waitFor();
  await see("From policy bounded");
  await picture("queue");

  await visit("Connections");
  await page.getByLabel("Search Connections").fill("nobody");
  await see("Nothing matches");
  await page.getByLabel("Search Connections").fill("der work");
  await row("order worker").waitFor();
  await picture("connections");
  await click("Close…", row("order worker"));
  await submit("Close it", { What: "enough for today" });
  assert.match((await closed).message, /enough for today/);

  await visit("Queues");
  await visit("orders");
  await click("Purge…");
  await submit("Purge", { "To confirm": "order" }, "To go ahead, type orders");
  await click("Purge…");
  await submit("Purge", { "To confirm": "orders" }, "The queue is purged");
  await click("Look at");
  await see("No message is ready");
  await click("Unbind…");
  await submit("Unbind");
  await row("order.#").waitFor({ state: "detached" });
  await click("Delete…");
  await submit("Delete", { "To confirm": "orders" });
  await see("1–1 of 1");
}

async function theTeamDelaysAMessage() {
  await visit("Exchanges");
  await click("Declare an exchange…");
  await submit("Declare", { Name: "later", Type: "x-delayed-message" }, "x-delayed-type");
  await click("Declare an exchange…");
  await submit("Declare", { Name: "later", Type: "x-delayed-message", Arguments: '{"x-delayed-type": "fanout"}' });
  await click("Publish…", row("later"));
  await submit("Publish", { Body: "call home", Properties: '{"headers": {"x-delay": 3600000}}' }, "The message is saved.");
  await visit("Queues");
  await visit("amq.delayed.later");
  await see("in the exchange later");
  for (const name of ["Look at", "Purge…"]) assert.equal(await page.getByRole("button", { name }).count(), 0);
  await picture("delayed");
  await visit("Exchanges");
  await click("Delete…", row("later"));
  await see("the messages that wait in it are dropped");
  await submit("Delete");
  await visit("Queues");
  await see("1–1 of 1");
}

/** The cluster has only one release, so its status is altered on the way to the browser. */
async function anUpgradeAwaitsFinalizing() {
  await see(/cluster version \d/);
  for (const [nodesBehind, text] of [[1, "cannot be finalized until"], [0, "The upgrade can be finalized"]]) {
    await page.route("**/v1/status*", async (route) => {
      const json = await (await route.fetch()).json();
      json.cluster_version.target = --json.cluster_version.active;
      json.nodes[0].newest_cluster_version -= nodesBehind;
      await route.fulfill({ json });
    });
    await see(text);
    await picture("upgrade");
    await page.unrouteAll({ behavior: "wait" });
  }
}

async function aDeletedUserIsLoggedOut() {
  const team = await newTab();
  await page.goto(admin.href); // with the login in it
  await visit("Access");
  await click("Delete…", row("policymaker"));
  await submit("Delete");
  await click("Log out");
  await page.getByLabel("Password").waitFor();
  await team.getByLabel("Password").waitFor();
}

play(anAdministratorLetsATeamIn, theTeamDeclaresItsQueues, theTeamFindsAndMendsABacklog, theTeamDelaysAMessage, aDeletedUserIsLoggedOut);
