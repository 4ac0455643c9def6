# A declare succeeded for a queue that was about to end, and later messages were confirmed and dropped as unroutable

Status: fixed

## How it showed

In the simulator, in three ways. Each time an application declared its queue and published, and got a confirm for a message that no queue had.

- An unanswered delete had left its seal in the log of a queue that then lost its majority. The seal was committed after the heal.
- A queue with `x-expires` expired beyond a partition, 5 s after it had been declared on the near side.
- A delete of a busy queue was tried a second time, and its client gave up. It arrived after another node had answered the declare.

## Cause

After 3 s the metadata answered for a queue that did not, although only the queue knows whether it is sealed. And the firm claim of a [delete that is tried again](late-purge-or-delete.md) ignored declares.

## Fix

A delete first tells the metadata to expect a seal. An active declare of such a queue, or of a durable one that can end by itself, waits for the queue's own answer ([broker/declare.go](../../internal/frontend/broker/declare.go)).
A declare that meets a firm claim asks again until the delete has applied or the claim has run out, and then ends it ([queue/claim.go](../../internal/queue/claim.go)).

The other option was to answer, and to close the connection if the queue proved gone. That protects no publisher on another connection.

## Test

`sim`: `TestADeclareDoesNotVouchForAQueueWhoseDeleteIsInDoubt`, `TestADeclareDoesNotVouchForAQueueThatMayHaveExpired` and `TestADeclareIsNotUndoneByADeleteThatIsTriedAgain`.

## Cost

While a durable queue with `x-expires` or auto-delete has no majority, its declare waits and gives 541 after 30 s, where it succeeded after 3 s. So does that of a queue which has outlived a delete that was abandoned.
To delete a replicated queue takes one more commit of the metadata, and two if it is refused. The formats of queues' records and snapshots have changed.

## Attack

An independent check got confirms for messages that no queue had in two more ways, in the simulator. A policy with `expires` was deleted where the queue's majority could not hear of it.
And the deletion of a vhost left a seal in doubt, after which its users were let in again. Both now count as a delete that is not finished, so a declare of such a queue also waits while it has no majority.
The tests are `TestADeclareDoesNotVouchForAQueueThatMayHaveExpiredUnderAFormerPolicy` and `TestADeclareDoesNotVouchForAQueueWhoseVHostWasPartlyDeleted`.
