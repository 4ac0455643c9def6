# A channel that failed while it was closing could crash its node.

Status: fixed

## How it showed

An independent tester of clients found it. A channel in confirm mode was behind with its deliveries. It published to an exchange that did not exist, and closed at once.
The node panicked in 3 of 3 runs with frames written by hand, and in 6 of 8 with amqplib. Any user could have done that to every node.

## Cause

A failure forgets the channel's unanswered publishes. If the channel is waiting for its socket in order to close, its state stays as it is, so a later answer was still looked up.

## Fix

A channel remembers that it has failed, apart from its state. It then sends no further confirm, return or error. The tester's script leaves the node alive.

## Test

`TestAChannelFailsOnceWhileItsCloseWaitsForTheSocket` in `internal/frontend/gateway`.

## Cost

None.

## Attack

By an independent tester, at `928eb7d`. Holds. About 12,900 connections sent random pipelined methods, errors and closes from slow readers, part of the time while nodes were paused and killed, and no node crashed; the same load crashed a build from before the fix 21 times in 30 s.
