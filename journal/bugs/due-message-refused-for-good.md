# A delayed message was refused again and again by a full queue, and held up its exchange.

Status: fixed

## How it showed

Found by an independent tester of the core. Due messages met a full queue with `reject-publish-dlx` and no dead-letter exchange. The exchange's other queue got none of its 100 in 30 s.

## Cause

Only `reject-publish` made an exception for a message that was confirmed long ago.

## Fix

That queue takes it too. One that has a dead-letter exchange dead-letters it, as before.

## Test

`queue`: `TestAFullQueueTakesAMessageThatIsDueUnlessItCanDeadLetterIt`. In the tester's scene all 100 arrive.

## Cost

Such a queue can pass its length limit.

## Attack

By an independent tester, at `c76f406`. 893 confirmed delayed messages, of 0 bytes to 5 MB, went to six queues, four of them limited, with `reject-publish-dlx` and no dead-letter exchange, through 17 kills and freezes. All arrived whole and in order, and every repeat was flagged. The earlier scene passes too.
