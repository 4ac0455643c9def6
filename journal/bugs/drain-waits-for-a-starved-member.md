# A drain takes minutes if a starved node stays beside a dead leaver

Status: open

## How it showed

In [one run at full size](../real-machines-for-v0.8.0.md#the-two-bad-drains), a host withheld 61% of a staying node's CPU, and a bare round trip to it took a second at p99. Before the drain it was rightly called sick, and about 500 of its copies lagged.
Two leavers were frozen. All but 6,000 of 500,000 copies had moved after 6.5 s, and the last ones after 180 s. Status said that up to 4,900 queues had too slow a copy on that node, or no leader. Nothing was lost, and the run had 178,000 nacks.

## Cause

It was not traced. A queue with one copy on a dead leaver and one on that node needs the starved one for every step and election, and the node could not keep up with its busy queues' traffic. [An earlier release](../where-the-time-goes.md#with-the-first-shelves) took 70 s in such a scene.

Our pace may add to it. [The window for moves](../a-window-for-moves.md) takes the lag that a node had before a drain for its usual one, however long it is. So such a node gets as many moves at once as a sound one. [A check of changed tests](../test-changes/second-check-for-v0.8.0.md) found that a test had been eased for this.

## Fix

None was tried. The usual lag could be bounded by that of the other nodes. The queues that need a starved node could go before all else on its links, and stop sending it what their majority does not need.

## Test

`core`: `TestMovesYieldToANodeThatLaggedFarBeforeTheDrain` is that test's old form, and is expected to fail. It shows only the window. No test shows the three minutes.
