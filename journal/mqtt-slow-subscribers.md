# MQTT subscribers that cannot keep up

## The problem

[One subscriber with QoS 0 filled a disk.](bugs/stalled-subscriber-fills-the-disk.md) It may lose messages, but its session is one queue, which can also hold messages with QoS 1 that it may not lose.

## The options

Only the last was built. With it, 1,500 MB for a stalled subscriber passed through a disk of 1,200 MB, and another client was served.

| option | verdict |
|---|---|
| A length limit on every session | It drops the head, whatever its QoS. |
| A limit while all subscriptions have QoS 0 | One subscription with QoS 1 lifts it, and one UNSUBSCRIBE brings it back over messages with QoS 1. |
| A queue for each QoS, as in RabbitMQ | It needs no new mechanism, and would bound offline sessions too. It loses the order between the two, doubles the queues of mixed sessions, and has to split those that exist and those in backups. |
| The queue drops by QoS | It does not know the subscription's QoS, and cannot cheaply take from the middle of what is on disk. |
| **The consumer drops** | It knows the QoS of each delivery, takes the oldest first, and works for every session as it is. It must get deliveries while its window is full. |

## How the consumer gets past its window

My first plan was to tell the broker that the unwritten deliveries had passed. That would have ended their charge and the watch on their leases, while they were still in memory.
The second gave credit in steps. On paper each round could leak one message to the socket, until the bound was used up and the dropping stopped. The queue also ignores credit beyond what is in use, so too much of it could have shut the window for good.

So the consumer gives credit in advance only for deliveries that it holds, and they stay charged. It drops while it has bytes to shed or an advance to repay, and the last ones that it drops give no credit.
A message with QoS 1 goes to the socket as usual, and gets an advance too. The prefetch rises to 8,192, so that 128 of those do not stop it.

I had taken this design for cheap. [Five faults](bugs/stalled-subscriber-fills-the-disk.md) followed, and all came from dropping at the far end of a delivery: by its memory, its window and its pings.
A queue for each QoS would have had none of them. It is the design to take if sessions are ever stored anew.

## When

A full socket is no sign, since a client that returns to a large backlog has one too. The sign is a queue that has grown by 16 MiB over the least that it has had.
A gateway learned only a queue's length, so the answer to an `Inspect` now has its bytes. That is an entry, and is asked for only while the client is behind and the length changes.

A session with over 16 MiB of unread messages with QoS 1 ahead is not bounded by this. Nor is an offline one, which is meant to keep what it matches, as RabbitMQ's does.
That includes a persistent session whose stalled client has been closed. An independent check paused a node for 8 s, which ended its connections, and such a queue then grew from 32 to 192 MB. After a pause of 5 s it stayed at 32.
