# A consumer that reconnected elsewhere got later messages before those that it had held, if its old node was publishing fast.

Status: fixed

## How it showed

In simulated time, a node had 19 MiB of publishes waiting for a queue when one of its consumers closed with two unacked messages. The consumer started again on another node, and got the third message first.

## Cause

A new consumer waits until each gateway has answered a probe, and that answer vouches for all that the gateway's clients have given back.
A session whose window of 8 MiB was full answered at once, although its `Release` was still behind the publishes.
Likewise a leader with 64 MiB of commands waiting dropped a `Release`, and then believed the answer.

## Fix

The answer waits until such a command has been sent. If the window cannot empty because it is itself behind the barrier, the session [sends beyond it](publishes-keep-consumers-out.md).

The answer names that command, and counts only once the leader has it. While a consumer waits for it, the leader takes the gateway's commands up to there even beyond its 64 MiB.

## Test

`queuehost`: `TestNewConsumerDoesNotOvertakeAReleaseBehindAFullWindow` and `TestNewConsumerDoesNotOvertakeAReleaseThatTheLeaderHadNoRoomFor`. `TestAConsumerIsNotKeptOutByAFullWindowBehindIt` guards against a deadlock.

## Cost

A new consumer can wait for the publishes that another node had taken before the old one closed. A session's request has one more field.

## Attack

By an independent tester, at `8c08065`. Under that flood, 48 handovers from a closing consumer to another node all kept their order. It was not confirmed that the window was full.
