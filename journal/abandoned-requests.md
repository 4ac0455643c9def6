# A request that asks for an answer is carried out only if its socket shows no hang-up

A purge, delete or unbind with `no-wait` has since been [taken out of this rule](bugs/late-no-wait-purge-takes-later-messages.md).

## The problem

A client sends a declare to a node that stands still, gives up, and deletes the queue through another node. The first node wakes, and the queue is back. A purge takes later messages in the same way.

v0.5.0 dated each request. A node that noticed a standstill took what it read to have been sent before that, and the [fence](fencing-commands.md) made it yield to later removals.
That needed a threshold, and [every threshold was wrong for somebody](bugs/unnoticed-pause-lets-a-declare-undo-a-delete.md). A short one dropped the declares of scripts that use `no-wait` and exit. A long one missed short pauses.

## Options

| option | verdict |
|---|---|
| A shorter threshold | It was built earlier. It mended 10 of 10 abandoned declares, and dropped 10 of 10 sound ones. |
| The kernel's time of arrival for each read | It was not built. Each read would carry it through the poller and TLS, and it says nothing of bytes that were held back. |
| Send `channel.flow`, and act once the client has answered | It would see through a proxy. By reading, pika and amqplib never answer it, and it costs each request a round trip. |
| **Tell the two clients apart by what they asked for** | Chosen. One that asked for an answer and hung up has given up. One that used `no-wait` never meant to wait. |

## The design

- The gateway asks the kernel about the socket before each declare, bind, unbind, purge, delete, cancel and management request that asks for an answer. If it shows a hang-up, the request fails its channel.
  So no ack that follows the request counts, and the connection's other channels go on to the end of what was sent.
- The broker asks again before each attempt. The fence turns a command back if its object has changed since the node last heard the leader's time, so a pause between the look and the sending is covered too.
- A request with `no-wait` is started whatever the socket shows. If a fault then holds it up, a declare or bind yields to what is removed after the node read it. A purge or delete is given up 3 s after it was read, if its client has gone.
- A close cannot arrive while unsent bytes are ahead of it. So if 32 KiB have arrived behind a request, the gateway first sends a heartbeat, which a closed socket answers with a reset. One such probe covers all that had arrived, for a second.

No request is dated any more, and none waits after a standstill. What is left of a connection's thaw dates only a client's leaving, which no node can decline.

## Numbers

On three real nodes, an abandoned declare, bind, purge and delete were each sent in pauses of 0, 0.2, 0.7 and 3 s. None of the 16 that asked for an answer was carried out, and all 16 with `no-wait` were.

A look at the socket takes 0.9 µs, and the count of unread bytes 0.5 µs. A request takes one of each, and one more look for each attempt. The look took 2.0 µs while it also fetched the socket's progress.
Publishes and acks make no call. A probe takes about 25 ms, and only on a connection that is behind.

## What I guessed wrong

- **That the look alone would do.** It would have reopened [the purge behind a full socket](bugs/purge-behind-a-full-socket-takes-later-messages.md). Its test fails without the probe.
- **That any 16 KiB behind a request deserve a probe.** A test that sends 500 declares at once then met one. A window begins at 64 KiB, so the bound is now half of that.
- **That all dating could go.** A close or a cancel that lay unread must still spare a queue or an exchange that was declared since.

## What is not fixed

These are the client's contract: **a request that got no answer may still take effect later.**

- A proxy, a network or a frozen machine can hold back a request, or pass it on ahead of its close. The node then reads what a waiting client would have sent. RabbitMQ has the same behaviour.
- A request with `no-wait` that lay in a paused node's socket takes effect when it is read. So such a purge takes later messages, and such a bind undoes a later unbind. v0.5.0 withdrew those after a pause of over half a second, and sound ones with them.
- An application that gives up and keeps its connection open shows nothing. Nor does a socket on a system other than Linux, until its end has been read.

Two things got stricter. A client that sends an ordinary declare and exits without its answer may lose that declare. And as before, a hang-up drops what still waits behind a channel's running request, with or without `no-wait`.
