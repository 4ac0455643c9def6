# An unflagged delivery that waits in a node's kernel can reach a slow client after its flagged repeat has reached another.

Status: open

## How it showed

By reading, and in a test of the first case. Nothing is lost, and the late copy goes to a channel that has been closed.

- The node closes a channel with an error, and gives its messages back at once.
- The node closes a socket whose client has not read for 10 s, or its process ends. The kernel goes on sending what it holds, until the client writes.
- The node is fenced while it lives.

## Cause

A flag cannot be set once it has been written to the socket. Only [a close by the client, or of a whole connection](bug-repeat-passes-a-socket.md), waits for the kernel.

## Fix

None yet. These were worked out on paper only:

- A failed channel could wait too. Its client may open another as soon as it has read the error, so the messages must then go back before that one consumes, or it is led past them.
- A socket could be reset, with a linger of zero. That would also discard auto-ack deliveries, confirms and the reason for the close, which arrive today.

## Test

`gateway`: `TestAFailedChannelGivesNothingBackThatItsKernelHasYetToSend`, which is expected to fail.

## Cost

None.
