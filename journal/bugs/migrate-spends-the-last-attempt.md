# `migrate` dropped messages at the source when it gave them back under a low delivery limit

Status: fixed

## How it showed

Found by an independent check, on real processes. Each run reported the messages as left at the source.

| scene | lost |
|---|---|
| To RabbitMQ 4.2.5, with `x-delivery-limit` 0. The first message has priority 9, so the mover stops to keep the order | 4 of 4 |
| The limit of 0 is the vhost's default, and the target is full by bytes | 3 of 3 |
| The limit is 0, and the target is full and has `reject-publish`, by count or by bytes | 3 of 3, after two minutes |
| The limit is 1, the target is full by bytes, and the operator runs the mover again as it advises | 3 of 3 |

## Cause

To give a message back costs it a delivery attempt. The mover took care only under an argument or a policy of exactly 0, and only towards a queue that drops its head.
The guard of the order was a new reason to give messages back, and took no care at all.

## Fix

The mover reads the limit that the broker lists too. Under a limit below 3 it takes only what fits, whatever the target's overflow, and asks for `--allow-reordering` before it takes anything.

The first version waited for an empty target under any such limit. That would have kept a killed mover from resuming into a queue with a generous `max-length-bytes`,
so under a limit of 1 or 2, half empty is enough.

## A target that fills during the move

That left a loss. A source cannot show a message's size without delivering it, so a target could fill by bytes while the mover held a window of messages.
Enough runs against a full target also wore out a limit of 3 or more.

| option | verdict |
|---|---|
| Take a message only when it surely fits | No message surely fits, and others may publish to the target |
| Refuse by the source's figures | Built for a limit of 0, since it spares the wait below. It is not enough, because the figures are seconds old. Only RabbitMQ's serve: Drover's `message_bytes` said 33 for three bodies of a byte, which refused a backlog that fitted |
| Publish the held messages to the source again | It changes their order, and can evict others there. Not built |
| Keep a message that is on its last attempt, through an interrupt too, and say so | **Chosen.** The count in the delivery tells which those are, under any limit. It was first rejected because an interrupt would lose the message, but only a kill has to |

Under a limit of 0 and a length limit the window is 1, so that the source's consumer timeout can take only the message that the mover has in hand, and still sends.

## Last attempts behind the batch

A second independent check lost messages in two more scenes.

| scene | lost | fix |
|---|---|---|
| A limit of 3, with 200 fresh messages and then 20 on their last attempt. The target is full by bytes | 20 | The mover judged only the half of its window that it was sending. Before it gives up, or stops for a priority, it now reads the other half too. That adds a second to a failure |
| A limit of 0, and the target's queue is deleted during the move | the window | A missing queue counted as final. The mover now waits until it is declared again |

## One rule for every way out

That check also found two gaps by reading. Tests confirmed them, and a review of each place where the mover lets go of a delivery found more.

| scene | lost | fix |
|---|---|---|
| The target refuses with an error, for a message's size or for a permission | every last attempt in hand | The list of errors that may pass is gone. The mover waits after any error, for as long as it holds a last attempt |
| A move from RabbitMQ fails after 50 messages. Their ack admits the worn ones behind the window, and the close returns them | 20 | Under a delivery limit, the mover reads its window, cancels, and reads what crossed the cancel, before it decides to stop. An idle move and a probe end in the same way. From Drover this scene lost nothing, since the close came before the deliveries |
| A classic queue of Drover has a limit, but does not show the count | 1 of 2 | A redelivery without a count may be the last |
| The connection to the source breaks while the mover waits, with last attempts behind its batch | 20 | It has their only copies, so it sends them before it gives up |

A probe also gave back a last attempt if another consumer was counted. That, and a message that arrives just as a probe or an idle move ends, were mended without a test.

A kept batch is offered one message at a time. An error closes the channel before the earlier messages are confirmed, so each offer of the whole batch would repeat them.
The first draft waited until the batch was through. It would have waited for ever at the guard of the order, once the last attempt had moved.

| option against a kill | verdict |
|---|---|
| Lift the source's limit while the mover runs | A policy cannot raise an argument, it would replace the queue's own policy, and a killed mover would leave it behind |
| Have a Drover source not count the mover's attempts | It changes what nodes apply, and does nothing for RabbitMQ, the usual source. Not built |
| Fail a queue with a limit of 0 and no dead-letter exchange, unless `--allow-last-attempts` is given | **Chosen.** Only there does one kill drop messages that no application has failed on. Under a higher limit, a message is at risk only once it has used up its other attempts |

The tests that move a queue with a limit of 0 now give that flag, and assert what they did. `wornBehindFresh` returns the fresh messages first, so that RabbitMQ has the same order.

## The size of a batch depended on the scheduler

`TestRabbitMQ4LastAckOfAFailedMoveAdmitsNoDelivery` hung in one whole run of CI, and then in 4 of 10 runs on busy cores. A batch ended at the first gap of 1 ms between two deliveries.
If the first had 50 messages or fewer, the target took all of it, and its ack let the worn messages in. The mover then kept those until the target had room, as it must, and the test never made room.
Nothing was lost. But the mover knows how many deliveries are due, so it now waits for them, and the gap is gone. The test is unchanged, and its scene then passed 100 times of 100 on those cores. The wait for a mover has a bound that prints its log.

## Test

`interop`: `TestALastAttemptThatTheTargetRefusesWithAnErrorIsKept`, `TestALastAttemptIsKeptUntilTheMoverMayPublishAgain`, `TestRabbitMQ4LastAckOfAFailedMoveAdmitsNoDelivery`,
`TestLastAttemptsInHandAreMovedAfterTheSourceHasTakenThemBack` and `TestAQueueWhoseLimitCountsTheMoverIsMovedOnlyWithConsent` are for the last section.

`interop`: `TestALastAttemptBehindARefusedBatchIsKept` and `TestRabbitMQ4GuardOfTheOrderCostsNoLastAttemptBehindItsBatch` are for the one before it.

`interop`: `TestAMessageOnItsLastAttemptIsKeptUntilTheTargetHasRoom`, `TestRabbitMQ4BacklogThatCannotFitIsNotTakenUnderADeliveryLimitOfZero`, `TestRunsAgainstAFullTargetDoNotWearOutMessages`, `TestRabbitMQ4GuardOfTheOrderCostsNoLastAttempt` and `TestALowDeliveryLimitDoesNotKeepMessagesFromATargetWithRoom`.

## Since then

The mover now [refuses every limit that would count it](../migrate-does-no-harm.md), so all of the above holds only with `--allow-last-attempts`.

## Cost

A kept message blocks its worker, the next round of `--follow`, and an orderly stop, until the operator mends the cause. A kill, or a broken connection to the source, still costs an attempt.
