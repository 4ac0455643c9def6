# An outage of 2 to 4 s counted towards the expiry of an idle queue.

Status: fixed

## How it showed

An independent review of v0.4.0 found it as the stated cost of [an earlier fix](idle-leader-misses-an-outage.md). The guarantees promise a new wait for `x-expires` after an outage of 2 s.
In simulated time, three nodes were cut apart for 2.05, 3 or 4 s. The queue went early, with its message, in 177 of 288 cases.
We had expected that only on a slow network. But the shortest cut was always missed on a fast one too, and so was every cut that began half a second before the deadline.

## Cause

- The leader sampled its peers' silence once a second, and the count began only once an answer was overdue. A short outage ended before any sample had reached 2 s.
- At the deadline the leader proposed the entry that ends the queue, though an outage might just have begun. That entry committed when the outage was over.

## Fix

The mesh records the end of each outage as the answer comes, so no sample can miss it (`Mesh.OutSince`). It counts from the last moment at which the link is known to have worked.
A new leader looks back 10 s, since its predecessor may have stepped down before it could record the outage.

From the deadline on, a leader proposes nothing until a majority has answered a later question (`awaitsMajority`). If that takes 2 s, the wait starts again.
No entry or frame has changed, so this holds under every cluster version.

## Test

`core`: `TestAShortOutageStartsTheWaitForExpiryAgain` has those 288 cases. `TestASlowNetworkAloneKeepsNoQueueFromExpiring` is its control. Neither one-way cuts nor real processes were tried.

The control first had a jump to 600 ms each way too. That put off the expiry by over 20 s in 7 of 12 runs without the fix, and in 5 with its first draft, so the case was no control. With the fix all 12 had expired after 92 s.

## Cost

A queue expires a round trip later, rounded up to 50 ms. A node that leads expiring queues asks each node with a copy of one for an answer once a second.
More outages are noticed, and each costs an entry for each such queue. That was not measured under overload.
