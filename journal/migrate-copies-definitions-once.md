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

A comparison every 3 s cannot guard a deleted TTL, because a queue has a turn every second. So the two lists of policies are read before each move, and a difference forces a comparison.
If the API's node is down the move goes on, as the runbook promises, by the last comparison and with a warning.

Each comparison is with the start, so a queue that has come and gone is no change. Subscribers that overlap would still keep one in view for ever.
So auto-delete queues never count, and nor do those that come or go and are not durable or match `--skip`.

## The cost

An operator restarts the mover after each change. Every run ends with one more export, also the last, for which publishers may be waiting. A turn that has messages costs up to two small requests. None of this was timed.
