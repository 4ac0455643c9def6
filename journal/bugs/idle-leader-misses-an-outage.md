# On a slow network, an outage counted towards the expiry of an idle queue.

Status: fixed

## How it showed

Found by reading, and then shown in simulation. Three nodes had 250 ms between them, and were cut apart for 9 s. An idle queue with `x-expires` went at its usual time, with its message, though nobody could have used it meanwhile.
On a fast network the leader steps down, and the same outage did no harm.

## Cause

Under overload a leader waits up to 15 s before it takes a peer for dead. An idle one had no entry whose slow commit would have shown the outage.

## Fix

Once a second a node looks at the expiring queues that it leads. If a majority of one's copies has been overdue with an answer for 2 s, that queue does not expire, and its wait starts again when they answer (`reviewMajorities` in `queuehost/outage.go`).

## Test

`core`: `TestAnIdleQueueDoesNotExpireByAnOutageThatItsLeaderSitsOut`. All of its 24 cases fail without the fix.

## Cost

Such an outage costs an entry for each of those queues, and they expire later. One of less than about 5 s on a slow network still went unnoticed, which was [mended later](short-outage-counts-towards-expiry.md).

## Attack

By an independent tester, at `a69d725`. No regression was found, at `a69d725`. In two runs, six idle queues expired on time with no fault, with one node paused and with one dead, and a whole period after two paused nodes came back. The slow network of the bug itself was not tried on real processes. The test fails without the fix.
