# `drover migrate` made hundreds of dead letters of each message that a full `reject-publish-dlx` queue refused

Status: fixed

## How it showed

Found by an independent tester of clients and migration. The target's queue was full, and 20 messages were left at the source. In two minutes the target's dead-letter queue got 9,400 copies of them.
The account also said that the failed queue had no message at the target, where it had 100.

## Cause

The mover sent a refused message again four times a second, and with that overflow each refusal is a dead letter. Queues that had failed were not counted at the target.

## Fix

A queue that has this overflow at either broker fails at its first refusal, and says why. Failed queues are counted too.

## Test

`interop`: `TestTheMoverDoesNotSendAgainWhatAFullQueueHasDeadLettered`.

An independent check took the fix out again, and the test failed.

## Cost

Each run still dead-letters one copy of at most half a window, without the header for repeats, and those messages also stay at the source. Such a queue no longer waits for room, or for a majority that is away for long.

## Attack

By an independent tester, at `57976e6`. With the overflow in a policy at RabbitMQ, the queue failed at once, with at most 20 letters and the right count at the target. With that policy only at the target, 20 messages still made over 9,000 letters.
The mover now reads the target's queues too, once the definitions are there (`TestTheMoverMindsAnOverflowThatOnlyTheTargetHas`, which fails without that). A policy that is set there later in the run is not seen.

By an independent tester, at `858eb14`. With `reject-publish-dlx` only at the target, the queue failed at once, and 20 refused messages made 20 letters.
