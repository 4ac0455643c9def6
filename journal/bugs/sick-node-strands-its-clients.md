# A node with a full link kept its clients waiting, and stayed ready

Status: fixed

## How it showed

In an independent check on twelve machines, one node's link was capped below what its peers sent it. It confirmed 1,715 of 299,733 publishes in 45 s, while `/readyz` said 200. A starved node likewise had 83% of the slowest hundredth of all confirms.
When its verdict ran out it got 20,000 leaders back at once, which took the whole cluster's p99 from 0.3 s to 3.1.

## Cause

A node let its clients go only if it was cut off or its disk had stalled. No rule looked at how long they waited. And a node without leaders looks well, so the end of a verdict proved nothing.

## Fix

A node lets its clients go if it is sick, its verdict is getting new evidence, its clients have been waiting for 4 s, and most other nodes are well (`core/straits.go`). The verdict already compares it with its peers, so nodes that are slow together expel nobody.
It stays closed for as long as it is sick, since without clients it would seem to serve them well. Each leader then gives it 32 queues in a second, and doubles that while it answers promptly (`steward/convalescence.go`).

The first attempt timed only the sessions' commands. A process that was stopped for 1.9 s of every 2 then showed confirms of 4 ms, because its clients waited in their sockets. So recurring standstills count too.
When all links were capped alike, the two busiest nodes were called sick once the others had calmed down, and one let its clients go. So nobody does within a minute of a slow network.
Leaders still send a sick follower every entry. That fills its link, but no client is behind it any more.

## Test

`core`: `TestANodeThatKeepsItsClientsWaitingLetsThemGoOnce`, `TestANodeTakesClientsAgainWhenItsVerdictEnds`, `TestNoClientIsLetGoForOnePauseOrBecauseAllAreSlow` and `TestANodeThatWasSickGetsItsLeadersBackAFewAtATime`.
On real processes, the client of a node with a link of 10 Mbit/s was closed after a wait of 6.9 s. It had waited for 26 and 39 s, and was never closed.

## Cost

The exclusive queues of those clients end. The node takes no clients for at least 30 s after its fault.
