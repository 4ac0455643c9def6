# Tools mark what they bring, and stop predicting

## The problem

`migrate`, `restore`, `republish` and `move-back` each tried to work out whether their target would drop a message, and refused if it would.
That meant following a TTL through exchanges and further queues, comparing the policies of two brokers, and reading the source's policies again after every batch.
Three independent checks in a row each found a case that the analysis had missed. It could not be complete, since a policy or a binding can change a moment after the last look.

The tools also carried a message's state in seven private headers. Those shared the message's own 128 KiB, so a full message lost the name of its queue.

## The options

| option | verdict |
|---|---|
| Mend each missed case | That was the last three rounds. Each fix had a relative. |
| Keep every dead letter that has no route | No tool would need a mark. But a length limit would bound no disk, and applications drop messages that way on purpose. Not built. |
| Hold the target's policies still during a move | It protects the message only until the tool ends, and a TTL strikes later. Not built. |
| Mark the message, and let the queue keep it | Built. |

## The design

**A brought message ends only by an ack, a purge or a delete.** Wherever else it would be dropped, it becomes a dead letter.
It keeps the mark in every queue that it reaches, and goes to the quarantine if it reaches none.

- The mark is one bit of a message's record, taken from its ordinal, so a record is no larger. It is stored with the count of attempts, in snapshots and in spilled pages.
  It costs a stored message 5 bytes. Ordinals now last one year at a million messages a second, where they lasted two.
- One function drops messages, `kill`, so one condition covers TTLs, limits and rejects. A queue that ends by itself sheds its messages through it.
- A message that a full queue refuses is not marked, since its sender still has it. Without that, `reject-publish-dlx` would quarantine a copy at every retry.
- A reject without a dead-letter exchange also leads to the quarantine. That was the hardest choice. The application has asked to drop the message,
  but it may have asked on a broker where the queue had a route. Drover cannot tell, so it keeps the message.
- The mark is stronger than the marks for doubt and for stranding. So a backup or a move need not carry those, and forgets nothing that protects a message.
- A message travels in an envelope, whose body has its state, its address, its headers and its body. The limit on a message's size does not count the envelope.
  A source sends envelopes under a random routing key that the mover chose, since a publisher at another broker could forge any header.

**RabbitMQ has no quarantine,** so one rule serves it. A queue there that has a TTL, an expiry or a dropping limit, or lacks its dead-letter route, is refused without consent.
`republish` cannot see RabbitMQ's settings, so it always asks. A Drover whose upgrade is not finalized is refused by all four tools.

## What was kept, and why

The plan was to delete about 1,300 lines, with all of `migrate/room.go`, `order.go` and `imports/compare.go`, and of `backup/routes.go` and `effects.go`. Parts of each stayed.

| part | why it stays |
|---|---|
| The count of a full queue's room, and the pause after a refusal | They protect the *source*. A message that goes back to RabbitMQ loses a delivery attempt. |
| The stop at a priority that RabbitMQ would reorder | It guards order, which the mark does not. To refuse whole queues would stop every quorum queue on the way back. |
| The comparison of a queue's settings at both brokers | It fails nothing at Drover. It is what the dry run prints, and later publishes have no mark. |
| A restore's wait for a route that its backup has | A restore of one queue, and then of the rest, should put letters in their queue and not in the quarantine. A fanout that lacks one of its queues would also lose that copy. |
| A backup's check that its routes did not change | It is about what a backup contains. |

## What was guessed wrong

- `--allow-eviction` was first made a plain consent, without the mover's count. An existing test showed that a script with that flag would then have pushed messages out, where it never had.
  So the count of messages stayed. The estimate of bytes went, since it rested on RabbitMQ's statistics, and a limit on bytes must now refuse.
- A restore first stopped waiting for any empty queue that had gone from its own cluster. A test showed that it then no longer waited for a deleted dead-letter queue.
- An import was to give a queue with a doubtful route the strategy `at-least-once`, which a redeclare would ignore. That changes which declares are equal, and RabbitMQ would refuse the application's declare after a move back.
  An argument that no broker compares, `x-keep-unroutable-letters`, needs neither change.

## `move-back` undoes one death

`x-death` has one entry for all of a letter's deaths in a queue, so it cannot say in which order they came. A hidden header listed the entries that had been undone, and it was wrong in loops.
Now only the latest death is undone, and a second try says so. A chain of moves back through several queues no longer works. The header is gone.

A second hidden header told a move which letters it had taken back already. The move now passes over whatever came to the queue after it began, by the message's ordinal.

## `--only`, and other protocols

`--only` narrowed the messages but not the definitions, so a move of one queue replaced users. It now names queues, and a vhost if it matches that vhost's bare path.
To call a vhost named whenever all of its queues match was rejected: a depot with one queue would then have replaced the centre's policies.
To copy a named queue's policies was rejected too, since their patterns reach other queues.

A queue that holds a subscription of MQTT, STOMP or federation is known by its name. It is neither emptied nor declared.
A STOMP client can name its own queue, and while it is away nothing tells that queue from one of AMQP. The dry run says so if RabbitMQ listens for STOMP.

## What an independent check of the runbooks found

The first five were new with this design.

**One message filled the quarantine.** A retry loop's fanout also fed a bounded log queue. Every round made a marked copy, which the log pushed out: 290 after 300 rejects.
To drop the mark at a repeated reject was rejected, since a message that was moved in the middle of its retries would lose it at once.
Now a letter that dies again, and reaches a queue in which it has died before, keeps the mark only for such queues. The same scene leaves 1 in the quarantine.
A letter whose headers have room for only one record of death cannot be seen to loop, so it can still do this.

**One STOMP reader kept a shared work queue out of the move.** The run exited with 0, and later publishes at the target missed the queue.
Nothing tells such a queue from a subscription with a name of its own. So it is now declared, its messages stay, and the run fails it with both remedies.

**`--only` copied half of a queue's routes.** It now follows bindings between exchanges upstream. If one would also feed other queues of the target, it is listed instead, and the run exits with 3.
A queue whose argument names a route that is left behind gets `x-keep-unroutable-letters`. If the route came from a policy, it is listed too.

**An imported queue kept every letter.** With `x-keep-unroutable-letters`, 1% of keys without a subscriber kept all 40,000 letters stored, since letters leave in order. Nothing turned that off.
To quarantine them all at once would have ended the cure by itself when a misspelt route is mended. So letters wait only until the queue's leader has seen one find a route, and then the others go to the quarantine.
The leader may forget that, since both outcomes keep the letter. A policy with `at-most-once` now overrides the argument.
At first a queue's own strategy did too, so `--only` said that letters waited while they were dropped. It now predicts the target again, with the argument, and lists what still loses letters.

**Backups failed across the upgrade.** A field that only v0.4.0 read was deleted from the catalog, which is coded as an array. So neither release's command could read the other's node.
No test had them meet. The field has a placeholder now, and a test counts the fields.

The same scenes showed that v0.5.0 cannot restore a server-named queue, so backups take those only from version 5 on.

**A move exited with 0 while a closed queue at the source owed letters,** since the list of queues hides those. The last count now asks for them.
Messages that wait in a delayed exchange still give 0. The report shows them as skipped, and the runbook says how long to follow.

**On the way back, a length limit that appeared in mid-move dropped 55,000 of 60,000 messages, and the exit code was 0.** v0.5.0 did the same.
The mover now reads RabbitMQ's settings of a moving queue every second, finishes what it holds, and fails the queue. That bounds the loss and does not end it,
since RabbitMQ applies the limit at once to what it has confirmed. A limit that comes after the last look goes unnoticed.

## One reproduction no longer runs

The script for a queue of v0.3.0 that could not be restored upgrades its cluster node by node, straight from v0.3.0. This release refuses that, since it serves no clients under cluster version 3.
So the script stops before it reaches a backup. With all nodes stopped for the upgrade, the same steps restore 100 of 100 messages.

## Costs

- An operator finds messages in the quarantine whose TTL has rightly ended, or that an application has rejected.
- A brought letter that fans out is marked in each queue, so the quarantine can gain more messages than were brought.
- A source of v0.5.0 sends no envelopes, so a letter with full headers from its quarantine still arrives without the name of its queue.
- The product was only about 500 lines shorter, and less after the fixes that its check asked for. Some 1,500 went, and the envelope, `--only` and the subscriptions brought 1,000.
- A letter whose fanout reaches only some of its former queues counts as routed.
