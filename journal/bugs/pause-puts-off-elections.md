# After a pause beside a dead node, queues with a majority elected no leader for minutes

Status: fixed

## How it showed

An independent check of drains paused four of 48 nodes for 47 s, while a rack with four dead nodes was drained. The drain took 380 s, and stuck in 3 of 7 runs.
On five nodes, with one dead and one paused for 47 s, eight of 100 queues confirmed nothing for up to 372 s after the resume. v0.3.0 took a second.
Status said that a majority of the copies was unreachable, and pointed to `drover recover`.

## Cause

The resumed node read the frames that had lain in its sockets, and took their age for round trips. If no fresh frame came for two beats, that became its lag, and it told its peers.
Elections add four round trips to each wait, once or twice, and nothing bounded that. The lag was forgotten after 10 s, but a timer that had been set stayed.

Status blamed the majority whenever a queue had no leader and any one of its nodes was down. `drover explain` did whenever one had not answered.

## Fix

- A single jump in the round trips is taken for a standstill, and is left out of all those that span it. See [the decision](../standstills.md).
- The lag, a peer's word for its own, and the expected round trip are at most 5 s. That bounds the waits of elections, handovers, offers, convoys, promotions and searches for a route.
- The timers of elections and convoys look at the round trips again every half second. The other waits were never timers: they are compared at each round.
- Status and `explain` blame the majority only if it is down, or has not answered.

The metadata's group runs the same code, and had the same fault.

## Test

- `peer`: `TestOneStandstillIsNotTakenForLag`, `TestSlownessThatLastsCountsUpToABound` and `TestALineThatKeepsGrowingCounts`.
- `multiraft`: `TestACampaignIsNotPutOffForSlownessThatHasPassed`.
- `controller`: `TestAMajorityThatIsUpIsNotSaidToBeUnreachable`.
- `sim`: `TestLeadersAreElectedSoonAfterAPauseBesideADeadNode`. In every storm, a node that resumes may now get only its old frames for up to 1.5 s.

## Cost

A network that suddenly becomes slower by over 0.3 s is believed one round trip later.
