# Consuming on a session whose publishes are held

Clients of AMQP 1.0 put publishers and consumers on one session, and get nothing without fresh credit. At a limit, [one held message stopped both](bugs/full-vhost-stops-a-sessions-consumers.md).
Three things must hold: the limit, promise 7, and that consumers can make room.

| option | why it lost |
|---|---|
| Let credit pass, and nothing else | Acks still wait. The check's client consumed 170 messages and then stood still. |
| Shut the session's window, as RabbitMQ does | One message has always arrived by then. And a library that keeps a result back may send its job's ack first. |
| Let acks pass | It breaks promise 7. |
| Let an ack pass the messages that came before its delivery | A steady publisher always has a later one, which waits behind those. |
| Admit as many bytes as the waiting acks would free | The held messages can exceed all that the vhost stores, and acks can be undone afterwards. A disk has no such room. |
| Reject every held message at once | Plain publishers would get errors at each short block. |
| **Reject those that keep consumers waiting** | Chosen, except for [messages that may be results](#results-are-kept). |

Only the first and the last were run. The others lost by reasoning.

A message waits in one of three places: parked in the gateway, in the publisher's line for its vhost, or in a queue's session for a disk. `rejectHeld` covers all three.
It acts if an ack waits, if a session with consumers has other work waiting, or if the connection has consumers and is no longer read. The 3 s let a short block pass without errors.

A parked message takes a ticket at the gate, so later acks wait there, and do not time out. Management requests and the session's end stay behind parked messages, since they could change their fate.
A session without consumers does get a window of 0, which keeps its messages out of the way of the connection's other sessions.

## Results are kept

At first any unsettled message was rejected, because a written nack is one of the ends that promise 7 names. That was a wrong guess: [Qpid JMS lost 150 of 200 jobs](bugs/rejected-results-lose-their-jobs.md).
Any delivery that was unsettled when a message arrived may be that message's job. Its ack must not count if Drover gives the message up.

| option | why it lost |
|---|---|
| Undo the acks that arrived before the rejection was written | A client that ignores outcomes can also ack after it. |
| Reject the message, and give back every delivery that may be its job | It keeps more sessions moving. But a worker would do its whole backlog again every few seconds, with no error, for as long as the limit lasts. |
| Reject nothing | A session that fills its vhost and only then consumes would stand still again. |
| **Keep a message that arrives while its session has an unsettled delivery** | Chosen, and the only one built. It is decided once, in the message's ticket, and such a message waits as it did in v0.4.0. |

So a session that keeps publishing while it holds deliveries [can still stand still](bugs/possible-result-stops-a-sessions-acks.md).

## What cannot be mended

A message that was sent settled has no outcome. It cannot be stored past the limit, promise 7 says that it is kept, and no ack may pass it.
So its session gets credit and deliveries, but its acks wait until the workers' advance or another consumer makes room. A channel of AMQP 0-9-1 is in the same position.

### An attempt to refute that

An independent review tried three ways out, by reasoning. **The claim holds for the worst case, and not for every case,** so [the bug is open](bugs/settled-publish-stops-a-sessions-acks.md).

| way out | result |
|---|---|
| Store the held messages and count the acks behind them in one step, as a commit does | It keeps the limit and promise 7 whenever those acks free as much as the messages take, as for a worker whose results are no larger than its jobs. It fails if the messages ahead of the first ack exceed all that can be freed. Then one of the three demands must yield. |
| End the session with an error, drop what is held, and undo its acks | Promise 7 allows that: a full queue with `reject-publish` does so to an unconfirmed publish. So "promise 7 says that it is kept" is true of outages, and is a choice here. It makes no room, and drops messages that would have been stored, but the client hears of it. |
| Give no credit for more than there is room | Credit counts messages, and not bytes. And the library then holds the result, and may send its job's ack first. |
