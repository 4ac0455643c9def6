# `drover migrate` made the source drop a message that it could not read, and exited with 0

Status: fixed

## How it showed

On real processes, in an independent check. A queue had a delivery limit, as every quorum queue of RabbitMQ 4 has, and a message whose header the mover's client library cannot read:
one with the field type `L`, or nested more than 32 deep. Within seconds the message was gone, and the mover reported it as expired or consumed.

## Cause

The library drops its connection at such a header. The mover gives up after three lost consumers, but [the probe](migrate-believes-empty.md) that follows a lost consumer was tried four times a second, for two minutes.
Each try was a delivery attempt.

## Fix

A queue fails after three lost probes too, and keeps its messages.

## Test

`TestTheMoverDoesNotWearOutAMessageThatItCannotRead`, in `interop`.

## Cost

Each run still costs such a message about four attempts, and it must be consumed at the source before its queue can move. A source that breaks three probes in a row for another reason fails that queue for the run.

## Attack

An independent tester put such a message first of 1,000, in a quorum queue of RabbitMQ 3.10.8 with a delivery limit of 6. It was lost in six runs of six, and the mover exited with 0.
RabbitMQ delivered other messages ahead of it each time, and that counted as progress.

The mover now also counts every lost consumer and probe of a queue, whatever they moved. It fails the queue at half of its delivery limit, or at eight (`TestLostConsumersUseAtMostHalfOfAMessagesDeliveryAttempts`).
So a queue with a low limit can fail after one or two real faults, and must then be run again.
An independent check found that this test passes even if the mover never counts a loss. `TestTheMoverStopsOnceItsLostConsumersHaveUsedHalfOfTheDeliveryLimit`, in `interop`, runs the mover, and fails then.

By an independent tester, at `8c08065`. With RabbitMQ 3.10 as the source and other messages behind the unreadable one, a run used up to 11 attempts. At a limit of 6 the message was lost and the mover exited with 0, in 6 of 6 runs ([its entry](migrate-wears-out-a-message.md)).

By an independent tester, at `928eb7d`. Holds for one run of the mover. With the finder's script and limits of 6 and 20, none of 1,000 was lost, 3 and 8 attempts were used, and the exit code was 1.
