# A drain over AMQP 1.0 waited for another link's unfinished message

Status: fixed

## How it showed

An independent check had a session begin a message of several frames, accept a job on another link, and drain that link to learn when to finish the message. The drain was not answered in 45 s. v0.4.0 and RabbitMQ answer at once.

## Cause

Two fixes met. An ack waits for a message that has only begun, and [a drain waited for every ack](drain-ends-while-messages-wait.md) of its link. So it also waited for the outage of an unrelated queue, and for a full vhost.

## Fix

A drain waits only for an ack that would free another message: that of a job with a key, or of a suspect under `x-crash-blames`. It does not wait even for that while the session has a message that is unfinished or waits for room, since the client may be the one who must act.
A timer would have been shorter, but would end drains empty in an outage.

## Test

`broker`: `TestADrainDoesNotWaitForAMessageThatItsClientHasYetToFinish`, `TestADrainDoesNotWaitForAnAckThatFreesNothing` and `TestADrainWaitsForTheAckOfASuspect`.
