# A client that floods its channel with methods puts off its own consumer timeout

Status: open

## How it showed

In the project's own test of [timeouts](../timeouts-in-the-gateway.md), a flood of `no-wait` declares put off a timeout of 3 s for 130 s. The messages came back then, and nothing was lost.

## Cause

An ack that was sent in time must count, and it may be anywhere in what the two kernels have buffered. So the node serves all of that before it times out.

## Fix

None yet. A limit in time would close the channel of a worker whose ack was in time, which breaks the other half of the promise.
To keep both, the node would have to read about 10 MB ahead for such a connection, and search that for settlements.

A simple form of that was built. After `MarkInput` the reader skipped `awaitRoom` until it had read `clientBufferBytes` past the mark, and a backlog of nothing but declares did not hold up the timeout.
Each column is one run on three real nodes, with endless declares and a timeout of 3 s:

| | today | reading ahead |
|---|---|---|
| the timeout came after | over 35 s | 7.1 s |
| the node's peak memory, from 70 MB | 178 MB | 281 MB |

It was not kept. A decoded method is charged over twenty times its size, so any client could pass its connection's limit on memory at will, by letting a delivery fall due.
One ack or publish among the flood would also bring the whole wait back. Next, keep what is read ahead as raw bytes, and look there only for what settles an overdue tag.

## Test

`gateway`: `TestMethodsThatHideNoAckDoNotPutOffATimeout`, which is expected to fail.
