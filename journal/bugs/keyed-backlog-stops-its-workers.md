# A keyed backlog that had spent its memory stopped its own workers, gets and purges

Status: fixed

## How it showed

An independent check of AMQP 0-9-1's features together left a million messages behind 5,000 keys. A worker that committed a follow-up job to the same queue finished no job in 60 s.
An independent check of limits under stress found that `basic.get` on such a queue failed after 30 s, and a purge after 20 s, while health was `ok`.

## Cause

The state machine parked every message that it saw. So its leader could bound memory only by hiding messages from it: it deferred all publishes, and withheld the next page.
But a worker's acks wait for its publishes, and a get or a purge waits for any page that is not at hand.

## Fix

The leader tells the state machine how much it may park, by the op `Confine`. Nothing is deferred or withheld, and `keys_held_up` shows while later keys wait. See [the design](../memory-of-waiting-messages.md).
The memory of priorities had the same deadlock, so workers' publishes and dead letters no longer wait for that either.

Until an upgrade to cluster version 4 is finalized, workers go on, but the page is still withheld.

## Test

`queuehost`: `TestAKeyedBacklogThatHasSpentItsMemoryServesGetsPublishesAndPurges`, `TestAWorkersPublishDoesNotWaitForTheMemoryOfPriorities`.

## Cost

One small op each time that a queue's allowance changes.
