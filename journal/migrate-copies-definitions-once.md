# The mover copies definitions once, and then only watches them

## The problem

`migrate --follow` can run for days, and publishers move before its last run. The target [dropped what only a newer binding would route](bugs/migrate-misses-a-new-binding.md).

## The design that failed

The first fix exported the source every few seconds, and imported the new vhosts, exchanges, queues and bindings. The guess was that adding a route can do no harm.
It was a second way to copy definitions, with none of the first one's checks. An independent check of the operator's tools found six bugs in it before any release:

| bug | figure |
|---|---|
| [A queue came without its policy](bugs/follow-copies-a-queue-without-its-policy.md) | 0 of 100 messages arrived |
| [A new queue expired at both brokers](bugs/follow-lets-a-new-queue-expire.md) | 0 of 200 were left |
| [A refused binding was never offered again](bugs/follow-never-copies-some-new-bindings.md) | 6 of 1,000 routes were missing |
| [A subscriber's queue stayed at the target](bugs/follow-leaves-orphans-of-short-lived-queues.md) | 80 of 100 publishes were nacked |
| [Each import refused live publishes](bugs/follow-refuses-live-publishes.md) | up to 6 nacks and 5 closed channels for 6 binds |
| [An interrupted import held a vhost](bugs/outage-leaves-follow-holding-a-vhost.md) | no further route followed |

## The options

| option | verdict |
|---|---|
| Mend the six | Not built. The copy would need policies, renewals, retries and deletions, and would still import into a live broker at moments that no operator chose |
| Restart by itself at a change | Not built. It has all the checks, but still copies short-lived queues and imports unasked |
| Exit at the first change | Not built. Consumers that have moved would get nothing, and queues with `x-expires` would lose their renewals, while nobody watches |
| Write nothing, name each change, and do not exit with 0 | **Chosen** |

The warning lags by a comparison, so the runbook does not rest on it. It restarts the mover before the publishers move, and each run ends with a comparison of its own.

A change stops only the queues that a new start would fail, by the same code. To stop every queue whose policy has changed would break the documented ways to lift a delivery limit
and to end a retry's pause. So a length limit that the source has dropped is named and stops nothing, since it drops no moved message.

Each comparison is with the start, so a queue that has come and gone is no change. Subscribers that overlap would still keep one in view for ever.
So auto-delete queues never count, and nor do those that come or go and are not durable or match `--skip`.

## Checking after taking

A comparison every 3 s cannot guard a deleted TTL, because a queue has a turn every second.

| option | verdict |
|---|---|
| Read the policies before each move | Built first. It [missed arguments](bugs/follow-keeps-a-redeclared-queues-ttl.md), and whatever changed between the reading and a delivery |
| Export after each batch | Not built. An export of many queues takes seconds |
| Declare the queue over AMQP with its known arguments | Not built. It needs no API, but shows no policy, and makes a deleted queue again |
| Check beside the publish, and hold back only the ack | Not built. It hides the wait, but leaves copies at the target |
| After taking a batch, read the policies, and once for each consumer the arguments. Export only if they differ from the last export's | **Chosen** |

The settings that count as judged come from the export itself. If they came from the last cheap reading, a queue that goes and returns between two of those would keep the verdict on its absence.

Without the API the mover cannot tell. To stop everything would turn one dead node into an outage of all moved consumers. So only what could expire waits, and `--from-http` takes several nodes.
Two gaps remain. While no API answers, a queue without a TTL can gain a dead-letter exchange unseen. And a new binding on a dead-letter route shows only at the next comparison.

## The cost

An operator restarts the mover after each change. Every run ends with one more export, also the last, for which publishers may be waiting. A batch costs up to two small requests, and a turn four more.
