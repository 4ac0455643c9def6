# An unflagged delivery reached a closing channel just after its flagged repeat had reached another consumer.

Status: fixed

## How it showed

By packet capture, for 2 of 82,006 messages in a storm on one starved core. Both came in one packet, 5 and 73 ms after their repeats, from a node that had no fault.

## Cause

A closing channel gave its messages back once they were written to the socket. But TCP may not have sent them yet, if the client's window or the congestion window is full.
That this is what happened in the storm is an inference, since the capture was not kept. The test shows that it could.

## Fix

The channel also waits until the kernel has sent them, for up to a minute. The client would not have got `close-ok` sooner, since that follows them.

A connection that the node closes, as in an orderly stop, waits too if its socket is behind: until the client has answered the close, or for 10 s.

[There were other ways](kernel-sends-after-a-repeat.md), which were fixed later.

## Test

`gateway`: `TestAClosingChannelGivesNothingBackThatItsKernelHasYetToSend`, `TestAnEvictionGivesNothingBackThatItsKernelHasYetToSend`.

## Cost

Three system calls when a channel that has had deliveries closes. It works only on Linux. What a slow consumer holds when its node stops can come again up to 10 s later.

## Attack

An independent check stopped and started three nodes in turn under load, on one core with twelve busy loops. Two runs of three showed faults, 125 and 2. The 22 that were printed were unflagged deliveries from a node
that was stopping, up to 3 s after their repeats. Its evictions did not wait for the kernel, and now do. That this was the cause is an inference from the times. After the fix, 6 runs showed none.
