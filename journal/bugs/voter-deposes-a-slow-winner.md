# A voter deposed the slow candidate that it had just elected

Status: fixed

## How it showed

`TestQueuesElectALeaderAtThePaceOfASlowVoterThatTheyNeed` failed for one seed when [snapshots in parts](../snapshots-in-parts.md) shifted its timing. With syncs of 1.9 s, the elections took 21.8 s. Our first guess, a roll of the slow disk's segment, was wrong: a trace of its writes showed none.

## Cause

A trace of the votes showed it. While the slow node synced its candidacy, the sound one tried to stand several times. It then granted its vote, and its next attempt came 0.3 ms later, before the winner had been heard. So the winner was deposed, and each further round cost four slow syncs.

## Fix

A follower that needs a sick node does not stand within 100 ms of being asked for its vote. It then waits half a second. Groups with a healthy majority are not affected, and safety does not rest on it.

## Tests

The same, unchanged. In a run of its scene with 60 seeds at each of four speeds, none passed the limit.
