# A policy that RabbitMQ would skip takes a queue's dead-letter exchange away

Status: open

## How it showed

An independent check of policies set a catch-all `queue-mode: lazy` above a policy with a dead-letter exchange. A quorum queue dropped 20 of 20 expired messages. RabbitMQ skips the first policy, and keeps them. v0.4.0 drops them too, and `migrate` copies such policies without a note.

## Cause

Drover applies the policy of highest priority, whatever the queue's type.

## Fix

None. `55dc9bd9` had such a queue take the whole policy that RabbitMQ would. The next check showed that this was worse, so it was taken back.
A live queue lost its keys and its `reject-publish`, and took the lower policy's expiry. A restore into a new cluster lost 40 of 50 messages, with exit code 0.

What is left to try is to take only the route from the lower policy. A queue's match would then need a third name. The restore's and the import's predictions must also learn which queues are spared.

## Test

`policy`: `TestAPolicyThatRabbitMQSkipsDisplacesNoDeadLetterExchange` is expected to fail.

## Cost

None.
