# MQTT

**The listener is in v0.7.0.** [Four independent checks failed it, and the fifth passed it](#the-verdicts), once [wills had one owner](#one-owner-for-wills).

## The problem

A trial by an independent user found that those who have a million queues mostly run devices over MQTT, and could not connect.
RabbitMQ advises replicated sessions for only hundreds of clients. The aim was MQTT 3.1.1 as a thin front end, with Drover's promises, and no new kind of queue.

## What is reused

A session is a queue, a subscription a binding, PUBACK a confirm, and DUP the redelivered flag. Expiry is `x-expires`. None of that needed a line in a queue.
The session's consumer is **exclusive**, which makes the queue the lock that keeps the order through a takeover: the successor gets nothing until its predecessor
has given back what it held, or has been fenced. So order rests on the existing fences and leases, and not on any message between two front ends.

The sockets are a third dialect of `gateway`, and not a server of their own. That brings the lobby, the logins, the budget, the eviction, and above all the writer,
which flags a delivery whose lease ends while it waits for a slow client. WebSocket frames are cut in the input and added in the encoding, for the same reason:
a wrapped `net.Conn` would hide the client's TCP window. That ruled out `coder/websocket` and `gorilla/websocket`, whose reads also cannot outlast a deadline, and left `gobwas/ws`.
Paho's `packets` decodes. `mochi-mqtt`'s codec was the alternative, and has no maintained release in reach. The header of an outgoing PUBLISH is ours, since Paho's copies the payload twice.

One queue serves both QoS, and the binding's argument says which a subscription has. RabbitMQ has a queue for each, which doubles the queues and loses the order between them.

## Client IDs and wills

These options were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| A consumer that displaces the queue's other one | A client that only publishes has no queue. It also needs a new rule in the queue, beside the leases. |
| A will as a message with a TTL in a queue of its own, which the connection holds unacknowledged, and which is dead-lettered when it comes back | It needs no new state, and fires after a fence. But it doubles the queues. A fence also happens to a node that is only slow, whose client then stays connected. And nothing orders the dead letter before the next connection, so a retained "offline" could replace the "online" that followed it, for good. |
| Asking every node at each CONNECT, as RabbitMQ's process groups do | A node that is cut off never hears, and a dead node's wills are lost. |
| **A table in the metadata** | Each connection costs two commands, or three with a will that is sent, and cannot be made while the metadata has no majority. A publish through `amq.topic` cannot either. |

The table has the holder of each client ID, with its will. A new connection's command ends the old one's claim, and returns the session's record and bindings, so a resumed session needs one round trip.
The new node then asks the old one to finish that connection, and waits for 2 s. The old node first reads what its client has sent: a DISCONNECT that it had yet to see must still cancel the will.
If it does not answer, the new node asks the metadata, which hands the will over only if it has the old node as down. Claiming a will also retains it, in the same entry and only once, so the order against the successor's "online" is that of the metadata's log.

A message between two nodes can be lost, so nothing rests on it. Each node asks the metadata once a second for a *roll call*: its connections that still hold their IDs (only if another node has ended one),
the wills that it owes, and the nodes that are down. That one question covers a takeover that it missed, an answer that was lost, and the wills of a dead node, which any node adopts after 5 s.
At first each roll call was a linearizable read, and so an entry of the metadata: the simulator found that such a cluster never came to rest. Now only an answer that lists connections is.

## Retained messages

| option | for | against |
|---|---|---|
| A queue of length one for each topic | backups, moves and limits for free; any size | A queue has no read that takes nothing, so 10,000 subscribers of one topic would take turns. A wildcard needs an ordered index of names, and wakes every queue that it matches. A status topic for each device doubles the queues. |
| Arguments of bindings | every node has them under its lease | A change is an unbind and a bind, with a gap between. Every node holds all payloads. |
| **An ordered tree in the metadata** | one read for a SUBSCRIBE; atomic with wills | bounded: 128 KiB each, and 128 MiB for a vhost. Each retained publish is an entry of the metadata. |

A publish is retained first and routed afterwards, and a subscription binds first and reads afterwards. So one of the two always sees the other.
Deliveries are held while the retained messages are read, or a stale one could follow its replacement.

## QoS 2

RabbitMQ answers a QoS 2 publish with PUBACK, which the standard does not allow, and which leaves strict clients waiting. Closing the connection would make them loop for ever.
Drover completes the exchange and grants no subscription more than QoS 1. By the standard a subscriber gets the lesser of the two, so nobody has been promised more than they get.
Packet identifiers are remembered for one connection only.

## Smaller decisions

- **Packet identifiers come from the message's number in its queue.** With a counter for each connection, a client that sends an ack from its last connection would remove a message that it has not seen.
- **A flagged QoS 0 message is dropped,** since the packet cannot say that it is a repeat.
- **Dots and slashes change places.** RabbitMQ turns a dot into a level, so `spBv1.0/#` or an IP address in a topic does not survive. The price is that such a routing key differs from RabbitMQ's.
- **A message from AMQP has QoS 1 whatever its delivery mode,** since it has been confirmed as saved.
- **Sessions expire after seven days,** and not RabbitMQ's one: a vehicle that stands over a weekend must not lose its commands.

## What the first independent check found

It failed the listener, with two losses. Each has a test in `server/core/devices_test.go`.

| find | cause | now |
|---|---|---|
| An UNSUBSCRIBE from a node that had been cut off removed the binding that the successor had just made. | The claim to a client ID guarded only retained messages. I had trusted the fence for abandoned commands, but this one was still *wanted*: its connection did not know that it had been replaced. | Every declare, bind, unbind and retained message names its connection, and the metadata applies it only if that holds the client ID. |
| Its relative: a clean connection that had been replaced could still delete the session that its successor had resumed. | The seal goes to the queue, where no claim is known. | The clean connection's claim marks that queue as discarded. Whoever finds the mark deletes that very queue, and resumes nothing. |
| Another relative: a CONNECT that had waited in a cut ousted the connection that its client had made since. | The client's close was lost in the same cut. | A client is pinged while its claim is slow, and one that has been unheard for 3 s claims nothing. |
| Messages that had been sent with QoS 1 were dropped if only a QoS 0 subscription matched them later. | The QoS was worked out again for a repeat. | A repeat of a QoS 1 message has QoS 1. To remember each delivery's QoS would need a new field in the queue, to spare a QoS 0 subscriber an ack after a failure. |
| A will came again every 30 s while one subscriber's queue had no majority, also after "online". | It was a confirmed publish that was retried, and a retry goes to all queues. | It is a publish without confirms, which waits for each queue. The successor's publishes to that topic wait for it. |
| A clean session quarantined what a dead node's client had held. | An ordinary delete keeps held jobs. | The queue is erased, unless it may owe dead letters. |
| A device at a limit of one connection could not replace its own. | Admission came before the claim. | After that refusal it claims the ID if somebody holds it, and asks again. |
| CONNECT, PUBLISH and a close in one write published nothing. | A client that has hung up must not oust its successor, and the refusal dropped its packets too. | It claims nothing, and its publishes go ahead. |

The simulator's storm had missed all of them, since its devices never changed their subscriptions, and nothing checked the order of a will and the next state. They now change one just before they move.

## What the second check found

| find | cause | now |
|---|---|---|
| An abandoned connection replaced its successor's retained message. | My own fix for clients that do not wait: their retained messages had no claim to be fenced by. | They are routed and not retained, with a line in the log. Dating them was the alternative, but a packet that TCP has repeated through a cut cannot be dated. |
| A will followed a DISCONNECT, 3 times in 400, with no fault. | A write met the client's reset, and closed the socket before the reader had the DISCONNECT. A request that was withdrawn for the hang-up could do the same. | Both leave the end to the reader. |
| A device at its limit was refused while its dead node's connections still counted. | It asked for the place for only 1 s. | It asks for 10 s. |
| A repeat of a `$` topic was dropped if only a wildcard matched it by then. | As with the QoS, it cannot be told from a message that was never wanted. | A flagged one is delivered. |

## Figures

The times are of `f577ab50`, on a 32-core virtual machine, with the two kinds of run in turn. Its host was busy.

| run | Drover: commands a second (p99); enrolled | RabbitMQ 4.2.5, quorum queues, prefetch 128 | CPU withheld from both |
|---|---|---|---|
| 1 | 33,899 (217 ms); 1,055 | 4,913 (1,751 ms); 346 | 110 s |
| 2 | 99,671 (69 ms); 1,940 | 5,063 (1,411 ms); 338 | 18 s |
| 3 | 104,634 (72 ms); 1,471 | 3,634 (1,991 ms); 202 | 36 s |

Both had 16 publishers with 256 commands in flight each. RabbitMQ was not tried with other windows, and this one may overload it.

| run, with 200,000 sessions | enrolled a second | drain | PUBACK p99 before; during | unanswered | CPU withheld |
|---|---|---|---|---|---|
| 1 | no result within 110 s | | | | 1,411 s |
| 2 | 3,045 | 4.02 s | 135; 274 ms | 5 | 325 s |
| 3 | 2,824 | 2.41 s | 128; 139 ms | 21 | 419 s |

The lab's 20,000 descriptors bounded the connections. The drain's time is from the kill to the end of `drover drain`. The live leavers close their devices over the next 10 s, which the p99 does not cover.
The p99 also leaves out the unanswered commands, which were presumably on their way through the node that was killed.

Memory was counted on three nodes with one cell each, as the heap after a collection and the stacks.

| | for each |
|---|---|
| an offline session, among 24,000; among 60,000 | 5.9; 5.2 KB |
| a connection, at first (9,000 of them) | 30.9 KB, of which about 15 were three stacks, and about 5 the log's cache, which has a bound of its own |
| with a writer that starts only when the loop cannot write by itself (15,000; 4,500; 4,500) | 24.9; 27.3; 25.1 KB |
| and outside the poller, whose coroutine is a second stack (4,500, twice, in turn with the last two) | 22.1; 19.9 KB. On three shared cores it delivered 22,500 and 25,300 a second, against 22,600 and 22,100. |

**What is left.** A connection's last stack is 8 KB, and its objects about 10: the broker's channel, and the gateway's connection and channel, which are made for AMQP.
A reader without a goroutine, on the poller's thread, would come to about 12 KB. I did not build it.
Enrolling is about 3,000 a second on 12 nodes, and was not traced. A session takes four entries of the metadata in a row, and its queue wakes for a consumer that leaves at once.

## Clients

Paho's Go client has 35 tests for a broker, and Drover passes 32. One has a topic of 65,535 bytes. Two publish without waiting for another connection's SUBACK, and lose that race to a replicated subscription. Two more [race the broker themselves](test-changes/paho-races-the-broker.md), and are no longer run.
paho-mqtt, MQTT.js in Chromium, HiveMQ's client and mosquitto's tools each resume a session at another node. Thirteen scenes are played on Drover and on RabbitMQ 4.2.5, and six of them differ, as docs/mqtt.md lists.
The other rows of its table of differences come from RabbitMQ's manual as I remember it, and were not run.

## What the third check found

| find | cause | now |
|---|---|---|
| A will followed a DISCONNECT, or came twice, if a publish of that connection was still waiting. | Its node answered the successor only when it had finished, and so a slow end was taken for a failure. | The node says after 0.5 s that it is busy, and is asked again. A connection that has a successor lingers for only 1 s. |
| A repeated PUBLISH with QoS 2 replaced a later retained message. | It was retained before it was known as a repeat. | It is not retained. |
| A client that did not wait for its CONNACK published before its earlier will. | Its packets went ahead while its claim was on its way. | They wait for the claim's outcome. |

## What the fourth check found

Promises 1 to 6 and 8 held, in four runs under load with faults and in its scripts. Promise 7 broke in three ways:

- [A will follows a DISCONNECT](bugs/will-follows-a-disconnect.md), if the device's next node has just been cut off.
- [That node repeats a will](bugs/next-node-repeats-a-will.md) that a healthy node is sending.
- [Two successors each send a will.](bugs/two-successors-send-a-will.md)

It also saw the following.

- A deleted user's will was sent, since a will's permission was checked only when its client connected. [It is now checked again.](#a-wills-permission)
- A will followed a DISCONNECT that was queued behind 3 to 10 MB of blocked publishes, in two scripts. In one the client closed with bytes unsent, so the node probably never had the DISCONNECT. The other has no capture, and earlier checks saw it too.
- A restored session's messages come after 0.9 to 1.2 s, which failed a script that waits for 1 s.
- One CONNACK of a takeover came after 6.01 s, where the page says about 2 to 6. Under load some took 15 s, counting connections to nodes that were failing.

## The verdicts

| check | verdict | for |
|---|---|---|
| first | failed | two losses of messages, and repeated wills |
| second | failed | a stale retained message, and a will after a DISCONNECT with no fault |
| third | failed | a will after a DISCONNECT, a will twice, and a retained message that a repeat replaced |
| fourth | failed | a will after a DISCONNECT, and two ways to a will twice |
| fifth | passed | no numbered promise was broken under faults, at `af49dcf0` |

The fifth found a gap in the manual. A node was paused or cut off for 7 to 14 s, so the others sent its clients' wills. On its return it closed all 72 connections within 0.7 s, but first took their publishes.
For each of the 24 that published, a subscriber saw "online" after the will. None of those got a PUBACK. In one run under faults such a connection did get one, and the check's judge failed that run for a wrong presence.
The judge was not changed, and the run was not repeated. No promise forbids this, so the product is unchanged, and [the manual](../docs/mqtt.md#wills) and the known issues now say it.

## One owner for wills

Each round of fixes to wills had left another bug. The metadata recorded a will's sender, but did not decide it. A successor did, from its own view of the mesh, a timeout and a sender that it had been told earlier, and `Seizes` made the metadata obey.
That a will had been disarmed was known only to its connection, until its publishes had ended. So both facts had several owners, and each fix had only made one view less often wrong. Both now belong to the metadata.

1. **`Seizes` is gone.** A will changes its sender only in an entry at which the metadata has the present sender as down or restarted. That was already the rule for adopting a dead node's wills. So a node's standing as up is its lease on all its wills.
2. **No will is handed to a node that the metadata has as down.** Otherwise one that has just come back would begin to send, and lose the will to the next claim.
3. **Silence decides nothing.** A successor that gets no answer asks the metadata. If it is refused, it is told the present sender, and follows that. Its CONNACK waits until the will has been retained, and its publishes to that topic until it has been sent.
4. **A DISCONNECT disarms at once,** by a command of its own, whatever publishes wait. The connection keeps its client ID until they have ended.
5. **A will that has been claimed stays until it has been sent.** The first draft let the connection's own node drop it on its return. [The storm](#the-storm) found that the client's next publish then passed the copy that was on its way.

A second copy then needs a sender that was marked as down between its claim and its report. A will after a DISCONNECT needs a node that was marked as down before its disarming was saved.

### What was run with the first draft

The draft had rules 1 to 4. The fourth check's scripts were run unchanged on real processes, by its author, up to eight at once on three cores of a busy machine.

| run | without the draft | with it |
|---|---|---|
| the tests of the three bugs, with three seeds each | all fail | all pass |
| the script for a will after a DISCONNECT, six faults | 31 wills, in one fault | none |
| the script for a repeat by the next node, four faults | 18 repeats, in one fault | none |
| the script for two successors, after a pause and after a cut | 80 of 80 twice | none of 80 |
| the same with publishers blocked | 161 of 240 twice, in the check's runs | none of 80 |
| the two runs under load that had each shown a will after a DISCONNECT | one violation each, in the check's runs | no violation, in 20 faults and 171,815 acknowledged publishes |

The first two scripts met their bug in only one fault each without the draft, so their passes are weak evidence. The simulated tests are the stronger.
The runs under load still counted 25 wills after a DISCONNECT at a failing node, and two repeats, which their checker allows.
They were each run twice, since the first time they lacked a directory for their records and ended without a verdict. Two scripts for five nodes were likewise first started with three.

The check's other scripts for wills that were run passed too: cuts between two nodes, orderly stops, adoption, queues without a majority, blocked publishers, and the third check's finds.
So did the tests in `devices_test.go`, the storm `TestDevices` with `-seeds=1:40`, the packages `meta` and `feed`, and `TestMQTTOverRealSockets`.
Two assertions fail with the draft as they do without: a CONNACK after 6.04 s against a limit of 5, and a full queue that never gets a will, which the page allows.
The scripts with megabytes of blocked publishes, the race detector, the linters, the real clients, the upgrade and the benchmarks were not run with it.

### What it costs, and what is left

- A takeover from a node that has just failed is slower, since the successor no longer trusts its own view, and waits out its question. In the script for two successors, CONNACKs after a kill took 1 to 3 s, and had taken 0 to 1.
  Ending the question when the metadata marks that node as down should win most of this back.
- A DISCONNECT of a client with a will is one more command. It could be left out when the connection ends in the same turn. The effect on enrolling was not measured.
- A node that is up but out of one successor's reach is followed through the metadata, with an entry every 2 s or so for each waiting will.

## The stalled sender's copy

One owner does not stop a sender that has stalled between its claim and its publish. It goes on when it wakes, and its copy follows both the second sender's and the client's "online". A dashboard then shows a connected device as offline.
The manual had allowed that. I paused a node at each of 40 steps of 250 µs after its client's close, with three seeds, and noted what a subscriber got. A star is DUP.

| the subscriber got | of 120, with a flag on the second claim | with de-duplication too |
|---|---|---|
| offline, or offline*, and then online | 81 | 120 |
| offline, offline*, online | 19 | 0 |
| offline*, online, offline | 20 | 0 |

So the window was about 1.7 ms for each will. A node that sends 600 wills a second would have met it in every pause.

| option | verdict |
|---|---|
| Flag the copy of a second claim | Built, for queues without de-duplication. Alone it flags the wrong copy, as the last row shows. A will with QoS 0 gets no flag, since a session drops those. |
| Ask again if the answer to a claim was slow | Built. An answer can lie in a socket through a pause, or be repeated after a cut. It asks only once more, or a slow metadata would never let it send. |
| A lease on the claim, checked before each send | It leaves the bytes that are already on their way. It also needs renewals while a will waits for a queue, and a way to withdraw a command from a session. |
| A fence in each queue, raised by the second copy | It is sound, but needs new state in the queue, its snapshot and its seat, and a new format of entry. |
| Sessions skip a will that they have seen | Only for as long as the subscriber's connection lasts. |
| **An ID in each will, and de-duplication on sessions** | It is that fence, and the queue already has it. It took five lines. It also removes the harmless repeat, and works for QoS 0. |

I had first written this off as a limit, because I looked only for a fence on publishes, and a queue fences only consumers.
The window stays at the default of 10 minutes. A day would cover longer cuts, but a dashboard's queue would then keep up to a million IDs on each copy, and a node that has spent its memory for IDs holds publishes up.

## A will's permission

A watcher would like the "offline" of a device whose user is deleted, but whoever deletes a stolen device's user expects no more of its messages, and this one may be retained. RabbitMQ checks when it sends, and so does Drover now.
The check is in the metadata, at the claim. That entry retains the will, and an adopting node knows nothing of a will before it, so a check at the sender would need another round trip and would still race with the deletion.
The metadata does not know a token's scopes. A token's expiry is also the ordinary end of such a connection, and its watchers need the will then. So those are checked only at the CONNECT.

## The storm

`TestWillsInAStorm` in `server/core` has 16 devices connect, give up on a CONNECT, disconnect, drop and vanish, while one or two faults at a time hit five nodes: kills, pauses, cuts, cuts between two nodes in one or both directions, drains and blackouts.
Half of the faults hit the node of a clean subscriber, so that wills and publishes wait. Three offline sessions record the wills. The oracle knows only what clients did and which nodes were harmed.
It allows no missing will, no second copy, and none after a later "online". It allows one after a DISCONNECT only if the client's own node was harmed in that episode. A seed has about 750 wills, and `-willseeds` plays more seeds.
It found rule 5 within 30 seeds, and then passed 300. Its sessions de-duplicate, so it no longer sees a needless second sender: with every claim granted, its four seeds pass. `TestOnlyTheMetadataGivesAWillAnotherSender` in `meta` covers that rule.
No test fails if a slow answer to a claim is trusted.

## What a review of the rest found

| find | now |
|---|---|
| A retained will skipped the bounds on retained messages, so a client that came and went with new topics could fill the metadata. | Without room, a will clears its topic's message, or replaces it if the will is small. |
| Wills piled up without bound while publishers were blocked. | A node refuses clients with a will while 32,768 of their vhost's wait in it. |
| A successor asked about each waiting will four times a second, for as long as it waited. | The pause grows to 3 s. |

Each roll call still passes over all wills that are due, on the metadata's leader. That was not measured with many of them.

## The drain that gave no result, and memory

The limit of 110 s had covered the whole run, of which enrolling takes about 55 s on a quiet host. That run had lost 1,411 s of CPU, so it was probably still enrolling. It left no record, so this is an inference.
Three more runs, of `eb788a61` on a 32-core virtual machine, each ended within 73 s and lost nothing.

| run | enrolled a second | drain | PUBACK p99 before; during | unanswered | CPU withheld |
|---|---|---|---|---|---|
| 1 | 3,535 | 2.58 s | 797; 1,928 ms | 21 | 4 s |
| 2 | 3,512 | 3.23 s | 27; 2,007 ms | 22 | 20 s |
| 3 | 3,665 | 3.40 s | 19; 82 ms | 0 | 3 s |

**The p99 did not hold in two of them, and I have not traced why.** Both had unanswered commands, so the killed node had publishers. The lab counts a command from when it was due, so their reconnection may be the cause.

De-duplication has no cost that these runs can show. With 1,000 devices on three nodes, 73,000, 78,000 and 92,000 commands a second were delivered without it, and 101,000, 74,000 and 106,000 with it. Other changes lie between those commits too.

An offline session took 4.6 KB among 60,000, in one run on three nodes. I changed nothing for that.
A connection took 21.3 KB, of which 8 were its reader's stack, which the handshake had grown. Go halves a stack only while under a quarter is in use, counting 800 bytes of reserve, and the waiting reader's frames took about 2,000 bytes.

| frames of the waiting reader | a connection, among 4,500, in one run each |
|---|---|
| as they were | 21.3 KB |
| with the handshake and the refusal in functions of their own | 21.0 KB |
| and without the two frames that only the poller needs | 16.5 KB |

The margin is only some tens of bytes, and no test guards it. `drover-lab mqtt --rest` shows it.
