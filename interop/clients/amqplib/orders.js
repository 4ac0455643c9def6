// Orders through a headers exchange and a quorum queue, with amqplib's own
// recovery. Every tenth is rejected, and must come back by dead-lettering.
const assert = require('node:assert');
const { setTimeout: sleep } = require('node:timers/promises');
const amqplib = require('amqplib');

const received = new Set();
let channel;
let stopping = false;

async function setup(model) {
  const ch = await model.createConfirmChannel();
  await ch.assertExchange('shop', 'headers');
  await ch.assertQueue('refused', { arguments: { 'x-queue-type': 'quorum' } });
  await ch.assertQueue('orders', {
    deadLetterExchange: '',
    deadLetterRoutingKey: 'refused',
    arguments: { 'x-queue-type': 'quorum' },
  });
  await ch.bindQueue('orders', 'shop', '', { 'x-match': 'all', kind: 'order' });
  await ch.prefetch(10);
  await ch.consume('orders', (m) => {
    const number = Number(m.content);
    if (number % 10 === 0) return ch.reject(m, false);
    received.add(number);
    ch.ack(m);
  });
  await ch.consume('refused', (m) => {
    const [death] = m.properties.headers['x-death'];
    assert.deepEqual([death.queue, death.reason, death.count], ['orders', 'rejected', 1]);
    received.add(Number(m.content));
    ch.ack(m);
  });
  channel = ch;
}

async function send(number) {
  for (;;) {
    try {
      channel.publish('shop', '', Buffer.from(String(number)), { persistent: true, headers: { kind: 'order' } });
      return await channel.waitForConfirms();
    } catch (error) {
      assert.match(error.message, /clos/i); // a nack is a failure
      await sleep(100);
    }
  }
}

async function main() {
  process.stdin.on('end', () => (stopping = true)).resume();
  const connection = await amqplib.connect(process.env.AMQP_URL, { recovery: { initialDelay: 200, setup } });
  connection.on('disconnect', (error) => console.log('reconnecting:', error.message));
  let confirmed = 0;
  for (; !stopping; confirmed++) {
    await send(confirmed);
    do await sleep(10);
    while (!received.has(confirmed));
    console.log('round trip');
  }
  await connection.close();
  console.log(`all ${confirmed} confirmed orders arrived`);
}

main();
