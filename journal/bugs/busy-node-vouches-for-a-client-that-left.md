# A consumer that left a starved node overtook the messages that it had held there

Status: fixed

## How it showed

A run on 48 machines, whose hosts withheld up to 57% of the CPU, had 34 queues on which a sole consumer was led past its messages. Each had left one of two starved nodes, subscribed
elsewhere, and got later messages 1 to 3 s before the old ones came back.

## Cause

A queue holds a new consumer until the other gateways have answered a probe. A gateway answered from its loop at once, although the client's close might wait in the kernel behind unread acks,
or in the reader's goroutine. Only a standstill of the whole loop put the answer off.

The run does not show whether each close had reached its node, whose link was slow too. One that has not is the documented case of two competing consumers, and no node can tell it.

## Fix

Before it answers a probe, or starts a consumer of its own, a session asks the kernel whether its consumers' sockets show a hang-up. If one does, it waits until that consumer has been released.
That is one system call for each consumer, and at most 16 for a probe. A client that holds messages only from a `basic.get` or a cancelled consumer is not looked at.

## Test

`queuehost`: `TestAGatewayDoesNotVouchForAClientWhoseSocketShowsAHangUp`. Without the fix both of its cases get `[2 0* 1*]`.
