# A client that floods its channel with methods puts off its own consumer timeout

Status: open

## How it showed

In the project's own test of [timeouts](../timeouts-in-the-gateway.md), a flood of `no-wait` declares put off a timeout of 3 s for 130 s. The messages came back then, and nothing was lost.

## Cause

An ack that was sent in time must count, and it may be anywhere in what the two kernels have buffered. So the node serves all of that before it times out.

## Fix

None yet. A limit in time would close the channel of a worker whose ack was in time, which breaks the other half of the promise.
To keep both, the node would have to read about 10 MB ahead for such a connection, and search that for settlements. That was not built.

## Test

`gateway`: `TestMethodsThatHideNoAckDoNotPutOffATimeout`, which is expected to fail.
