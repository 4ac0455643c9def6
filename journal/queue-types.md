# What a queue without a type is, and a vhost's defaults

## The problem

An independent check ran real applications on Drover and on RabbitMQ 4.2.5, and found five differences that no error announced.

- In a vhost whose default type was `classic`, an untyped queue took the policies for quorum queues. It kept 10 of 50 confirmed messages.
- Classic and untyped queues added `x-delivery-count`. Watermill's default decoder accepts only string headers, so one redelivery stopped a service for good.
- A quorum queue lost that header in a retry loop.
- A single active consumer never yielded to one of higher priority.
- An import lost RabbitMQ's limit of 20 deliveries, its consumer timeout and a vhost's protection, so a bad message came back for ever.

The first release documents that an untyped durable queue counts as a quorum queue, and its programs must keep working.

## What RabbitMQ 4.2.5 does

These were observed on one node, with pika and curl.

| | |
|---|---|
| An untyped declare | The default type is written into the queue's arguments. A non-durable or auto-delete queue is classic under any default. |
| A redeclare | An untyped one is resolved again, so it gets 406 once the default has changed. |
| Protection | It has its own path. A `PUT` of the vhost ignores the field, a deletion gets 412, and an export has it under `metadata`. |
| Reject, reject, reject, nack, nack, reject, nack, in a loop through a TTL queue | The deliveries have the counts none, 1, 2, 3, 1, 2, 4, 1, whether the TTL queue is classic or quorum. A limit of 2 never fires. |
| A letter that died of a TTL, a length or the delivery limit; one from or to a classic queue | It has no count. |
| A consumer of priority 10 joins an active one of priority 1, which holds two messages | On a quorum queue nobody gets anything until both are settled. If the newcomer leaves first, the active one carries on. A classic queue never changes over. |

The wrong guess was that one count travels with the message. There are two: rejections, which travel, and returns to this queue, which do not. The second hides the first once it is above zero.

## Where the type is kept

| option | verdict |
|---|---|
| Look up the vhost's default whenever the type is needed | A change of the default, or the upgrade itself, would move existing queues to other policies. |
| A new field in the queue's record | Exports, imports, `migrate`, recovery and the API would each have to carry it. |
| **Write `x-queue-type` into the arguments, as RabbitMQ does** | Chosen. All of those already follow the arguments, and an old queue has none, so it stays as it was. |

The controller writes it, because it must know the type before it matches policies. The command says which default it read, and is sent again if that has changed.
Redeclares stay more lenient than RabbitMQ's: an untyped one fits any queue.

## A vhost without a default type

| an untyped queue there is | what breaks |
|---|---|
| classic, as in RabbitMQ | A program of the first release loses its `quorum_queues` policy, with its dead-letter exchange. That drops messages. |
| quorum | Watermill stays broken on a new cluster, and messages with a priority change their order. |
| as in the first release | Watermill stays broken on a new cluster. |
| **as in the first release, without the header** | Chosen. Only a program that reads the count on a new untyped queue without a delivery limit notices, and the changelog has its step. |

A queue with a delivery limit cannot have been classic in RabbitMQ, so it keeps the header. So does every untyped queue that exists at the upgrade, at the price of one bit in the record.
An import from RabbitMQ sets the default type `classic` where the file has none, so a cluster that has moved in has no such vhosts.

## Defaults

An operator policy was the only way to a limit for a whole vhost, and it also caps the queues that ask for more. An ordinary policy is displaced by any other that matches.
So the defaults are a third source below both. They live in the vhost's `policy.Set`, and reach the queues by the sweep that follows a change of policy.

The limit of 20 is not a default of new vhosts, since only an application's own settings may drop messages. For the same reason an import implies nothing in a vhost that has other queues than the file's.
The consumer timeout in `rabbitmq.conf` is in no export, so the import assumes 30 minutes and says so.

## The count of rejections

It could have been read from `x-death`, with no new state. But that also counts classic queues' rejections, and clients copy it into messages that they publish again.
It is a hidden header beside the trail, so the queue's state machine does not know of it. RabbitMQ also flags such a first delivery as redelivered. Drover does not, since
an unflagged delivery is how an application knows that a dead letter is no repeat.

## Yielding

The queue needs no new state: the waiting consumers are already in order of priority, so each turn can see whether the first of them outranks the active one.
The existing handover was not reused, because it waits for a cancelled consumer's gateway to say what its client will do, and here the consumer stays.
A consumer without credit outranks nobody. Otherwise one that resumes after a fence, and whose client has gone, would stop the queue until its heartbeat timed out.

The rule is a setting in the queue's log, so that all copies begin to follow it at one entry. The raise to version 3 sets it for the existing queues.

## Checks

Three real nodes of the first release were rolled forward, back and forward again, finalized, and all killed. The old untyped queue kept its type, policy and header throughout,
and the old quorum queue began to yield at the raise. The simulated upgrade has consumers of three priorities that keep reconnecting, and sets defaults under faults.

Three tests read the header on an untyped queue without a limit. `TestPrefetchAndSettling` and interop's `testPrefetchAndRecover` now declare a quorum queue.
The queues whose attempts `test/promises` judges now have a limit of a billion, or that check would pass without looking.

## Attack

An independent check made 27 queues on three real nodes of the first release: nine kinds of arguments, in vhosts with no default type, `classic` and `quorum`, each with a policy for either type.
It compared their types, arguments and policies after a roll, after finalizing, after importing the old and the new export, and after restoring each into empty vhosts. None changed.
All 270 redeclares, over AMQP and HTTP, passed. No message was dropped at 24 requeues, so an export of Drover's implies no limit of 20. An old quorum queue's consumer yielded, and the message that it gave back went to its successor first.

One thing does change. An export does not say that an untyped queue is from before the upgrade, so such a queue loses `x-delivery-count` when it is restored from a file. No message is lost, and a delivery limit brings the header back.

It then took out 18 parts of the change, one at a time. The tests caught 17. Nothing noticed if a queue that the metadata had forgotten came back showing its attempts, which `TestAQueueThatWasForgottenComesBackWithWhatItsTypeMeant` now does.
