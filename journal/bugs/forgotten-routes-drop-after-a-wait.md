# After a recovery of the metadata, letters whose route it had forgotten were dropped when a timer ran out

Status: fixed

## How it showed

It was a known issue, left by two earlier fixes: [dead letters](forgotten-route-drops-letters.md) waited an hour for their route, and [delayed messages](forgotten-delays-dropped-before-the-bind.md) ten minutes. After a waiver for the metadata they did not wait at all.

## Cause

The waits must end, since such letters hold up the others. Their end was taken for proof that there had never been a route.

## Fix

A queue from before the lost entries never drops a letter for want of a route. Once it does not wait, it sends that to `amq.quarantine`, which raises a warning.

| option | why not |
|---|---|
| Wait until an operator ends it | One letter that never had a route would stop its queue's others until then. |
| Quarantine only what has waited | A message with a TTL of a day dies long after the wait. |
| Quarantine only messages from before the recovery | A letter does not know when it was confirmed, and later messages need the forgotten route too. |

## Test

`core`: `TestTheDeadLettersOfAQueueThatIsTakenBackWaitForTheirRoute`, in its case "too late". `broker`: `TestDelayedMessagesWaitForTheBindingsOfAnExchangeThatWasForgotten`.

## Cost

An application that means such letters to be dropped fills the quarantine, until that gets a `max-length` or the queue is made anew. A letter that still has some route goes only by the bindings that are left.
