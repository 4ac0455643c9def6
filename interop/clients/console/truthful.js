// The console says only what it knows, and acts only on what it has shown.

const assert = require("node:assert/strict");
const amqp = require("amqplib");
const { admin, api, click, dialog, open, page, play, row, see, submit } = require("./browser.js");

const publish = (queue, properties) => api("POST /api/exchanges/%2F/amq.default/publish", { routing_key: queue, payload: "body", payload_encoding: "string", properties });
const choose = (vhost) => page.locator("#vhost").selectOption(vhost);

async function anEditCannotEmptyAPattern() {
  await api("PUT /api/policies/%2F/short", { pattern: "^none$", definition: { "max-length": 1 } });
  await open("policies");
  await click("Edit…", row("short"));
  await dialog().getByLabel(/^Pattern/).fill("");
  assert.equal(await dialog().locator("form").evaluate((form) => form.checkValidity()), false);
}

async function aMessageWithAnIDIsNotCalledSaved() {
  await api("PUT /api/queues/%2F/once", { arguments: { "x-message-deduplication": true } });
  await publish("once", { headers: { "x-deduplication-header": "7" } });
  await open("queue?name=once");
  await click("Publish…");
  await submit("Publish", { Properties: '{"headers": {"x-deduplication-header": "7"}}' }, "has dropped it if it had that ID already");
}

async function aWrittenDeathBreaksNoLook() {
  await api("PUT /api/queues/%2F/odd", {});
  await publish("odd", { headers: { "x-death": [{ reason: { toString: 1 } }] }, timestamp: 0, delivery_mode: 0 });
  await assert.rejects(publish("odd", { message_id: "a", Message_ID: "b" }), /AMQP has no property/);
  await open("queue?name=odd");
  await click("Look at");
  for (const text of ["The first 1 of 1 ready message", "timestamp 0", "delivery_mode 0"]) await see(text);
}

async function closingAUserKeepsToTheChosenVHost() {
  await open("connections");
  await see("There are none");
  const connections = {};
  for (const vhost of ["staging", "production"]) {
    await api(`PUT /api/vhosts/${vhost}`, {});
    await api(`PUT /api/permissions/${vhost}/${admin.username}`, { configure: ".*", write: ".*", read: ".*" });
    connections[vhost] = (await amqp.connect(new URL(vhost, process.env.AMQP_URL).href)).on("error", () => {});
  }
  await choose("staging"); // It was made after the page was loaded.
  await click("Close a user's…");
  await submit("Close them", { User: "mistyped" }, "Nothing was closed: mistyped has no connection in vhost staging.");
  const closed = new Promise((resume) => connections.staging.on("close", resume));
  await click("Close a user's…");
  await submit("Close them", { User: admin.username });
  await closed;
  await connections.production.createChannel();

  await open("access");
  await click("Revoke…", row("production").first());
  await see("Its connections to that vhost are closed.", dialog());
}

async function namesAreToldApart() {
  for (const name of ["a b", "a  b", "a\u00a0b"]) await api(`PUT /api/exchanges/%2F/${encodeURIComponent(name)}`, { type: "direct" });
  await open("exchanges");
  await page.getByRole("searchbox").fill("b");
  await row("a\\u{a0}b").waitFor();
  await click("Delete…", row("a␣␣b"));
  await see("Delete a␣␣b in vhost /?", dialog());
}

async function aBindingWhoseKeyIsADotCanBeRemoved() {
  await api("PUT /api/queues/%2F/dotted", {});
  await api("POST /api/bindings/%2F/e/amq.direct/q/dotted", { routing_key: ".." });
  await open("queue?name=dotted");
  await click("Unbind…");
  await submit("Unbind");
  assert.equal(await api("GET /api/bindings/%2F/e/amq.direct/q/dotted"), "[]\n");
}

async function stalledTrafficMakesThePageOld() {
  const answered = page.waitForResponse("**/api/overview*");
  await open("cluster");
  await (await answered).finished();
  await page.route("**/api/overview*", () => {});
  await see(/What you see is \d+ s old/);
}

async function aPolicyThatIsSavedNarrowerSaysSo() {
  await open("policies");
  await page.getByRole("button", { name: "Add…" }).first().click();
  const fields = { Vhost: "/", Name: "narrowed", Pattern: "^later$", Definition: '{"expires": 60000, "delivery-limit": 3}' };
  await submit("Save", fields, "applies only to quorum queues");
}

async function aDeleteShowsTheLettersThatItWouldDrop() {
  await api("PUT /api/queues/%2F/waiting", {
    arguments: { "x-message-ttl": 0, "x-dead-letter-exchange": "nowhere", "x-dead-letter-strategy": "at-least-once", "x-overflow": "reject-publish" },
  });
  await publish("waiting", {});
  await open("queue?name=waiting");
  await see("1 dead letter to pass on");
  await click("Delete…");
  await see(/messages to pass on\s*"?1/, dialog());
}

async function aPurgeSparesAQueueThatWasMadeAnew() {
  await api("PUT /api/queues/%2F/anew", {});
  await open("queue?name=anew");
  await click("Purge…");
  await see("ready messages", dialog());
  await api("DELETE /api/queues/%2F/anew");
  await api("PUT /api/queues/%2F/anew", {});
  await publish("anew", {});
  await submit("Purge", { "To confirm": "anew" }, "Purge it all the same");
  await click("Look at");
  await see("The first 1 of 1 ready message");
}

play(aPurgeSparesAQueueThatWasMadeAnew, aPolicyThatIsSavedNarrowerSaysSo, aDeleteShowsTheLettersThatItWouldDrop,
  anEditCannotEmptyAPattern, aMessageWithAnIDIsNotCalledSaved, aWrittenDeathBreaksNoLook, closingAUserKeepsToTheChosenVHost, namesAreToldApart,
  aBindingWhoseKeyIsADotCanBeRemoved, stalledTrafficMakesThePageOld);
