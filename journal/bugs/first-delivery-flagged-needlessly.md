# A first delivery was flagged as redelivered during a drain, although its client kept up.

Status: fixed

## How it showed

A full run of CI found it, at `858eb14` on a busy machine: in the act `broadcast-many`, over TLS and during drains, one consumer of 250 saw the flag on its first message. Nothing was lost or repeated.
With eight such clusters on ten cores, 4 of 24 runs failed.

## Cause

We logged each flag, and found two.

- The delivery had waited, so its lease was being renewed just as the queue changed leaders. The new leader answered before it had a lease to give, and the gateway asked only once.
- On a node that is [short of memory](large-prefetch-starves-others.md), a consumer counted as slow if its batch was a second old, even if the node itself had held that up.

## Fix

A renewal asks again, for as long as it would have waited for one answer. And a consumer is slow only once the writer has spent a second waiting for its window.

Under the same load 1 of 32 runs failed, and none for the first cause. In that one the writer had waited that second for a client that was starved of the processor, which is when the flag is meant.

## Test

`TestALeaseIsRenewedThroughAChangeOfLeader` in `internal/queue/queuehost`. `TestAClientIsNotSlowForTheNodesOwnDelay` in `internal/frontend/gateway` shows the second cause.
The act now [excuses exactly those flags](../repeated-runs.md) that the node gave to a client which had kept it waiting for a second.

## Cost

None.

## Attack

By an independent tester, at `6a83c7e`. With slow and steady consumers competing through 20 pauses, cuts, kills and stops, none of about 5,700 repeated messages came unflagged twice, or unflagged after its repeat; needless flags were not counted. Beside 300 consumers that read little or nothing, another got 5,000 messages in 0.3 s or less, or in 4 to 7 s if it started right after them, as before the fix.

By an independent tester, at `6a83c7e`. Read, and no fault found; the needless flag itself was not staged apart from the promise check. Its test fails without the fix. Beside 300 consumers that did not read, on a node short of memory, another still got all 5,000 of its messages, in 1.7 s.
