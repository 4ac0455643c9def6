# An import sent new messages to a full queue before it raised that queue's limit

Status: fixed

## How it showed

Found by reading [the hold](../import-hold.md), and shown on the real metadata. A file binds a queue that exists to an exchange that has traffic, and raises the queue's `max-length`.
Until the commit the queue had the binding and its old limit. If it was full and had no dead-letter exchange, it dropped its oldest messages, which both the old and the new state keep.
The dead letters of a new queue could do the same. The first release also made the routes before it changed an existing queue's policy.

## Cause

Routes came before policies, so that no limit sheds a message before its route exists. This scene needs the opposite order.

## Options

| option | verdict |
|---|---|
| Loosen the queues from the staged policies, before the bindings | A release would put the old limit back on a queue that has grown, and drop those messages instead. Not built |
| Such a queue refuses, and does not evict, while the hold lasts | The importer would have to wait for every such queue before it builds anything. A ring buffer would nack all its publishers, and [the gap between two alternates](import-bypasses-an-alternate.md) would stay. Not built |
| Keep the new bindings apart, and have the controller make them in steps | They would need their own checks, weights, snapshot and deletions. Not built |
| Store them as usual with a mark, and leave them out of leases | **Chosen.** The mark is a number that the exchange also has, so opening costs one assignment for each exchange |
| For letters: mark the queues that have a new route | The courier would need a record that is as fresh as the queue's settings. It also misses an old queue that gains a dead-letter exchange in Loosening. Not built |
| For letters: all in the vhost wait until Rerouting, if the file lets any `drop-head` queue keep more | **Chosen.** Few files do that, and a letter that waits is not lost |

A release before the commit removes the staged bindings of old exchanges. To keep them without their policies would make this very loss permanent.

## Wrong guesses

- **The bindings were to open in Rerouting.** An exchange takes its alternate in that phase too, in any order, so the gap between two alternates would only have become shorter. They have a phase of their own, Opening.
- **That seemed to be all.** But an exchange that switched its alternate in Rerouting could then lead to one whose bindings were still staged, which is a new loss. A switch now follows Opening, in Diverting.
- **An unroutable publish was to be confirmed as before.** The file's users get their permissions before the commit, and would have lost what the staged bindings were to route. It is nacked.
- **The command that pauses letters never arrived** at first, since the feed cuts an import into its items, and it has none. The test on simulated nodes found that, with 2 of 5 messages left.

## Test

`imports`: `TestAQueueGetsItsHigherLimitBeforeItsNewBinding` and the rest of staged_test.go. `core`: `TestDeadLettersEvictNothingFromAQueueWhoseLimitAnImportRaises`.
The simulator's `Imports` now binds an old exchange to the queue whose limit is lifted, and checks the order.

`broker`'s `TestAMessageThatANewBindingKeepsFromAnAlternateIsNotConfirmed` required a new binding to route during Building. It is replaced by `TestANewBindingKeepsNoMessageFromAnAlternateUntilItIsOpened`,
which requires the same nack and refusal, and that the old alternate gets the message.

## Cost

A hold has up to two more phases. A queue that is down now delays the new bindings of old exchanges too, if the file has policies. While an exchange has staged bindings,
it nacks what it cannot route, and dead letters that pass it wait. A binding takes 8 more bytes of memory.

An independent check measured what that refusal does to a worker without confirms whose results have no subscriber, before or after the file. An import of 0.1 s closed its channel once.
A stopped one closed it 759 times in 12 s, always on the same job, which lost no delivery attempt. To spare it, a node would have to know the staged bindings, and refuse only what they will route. That was not built.
