# While a queue changes its number of copies, or moves several at once, failures could stop it that would not have before or after.

Status: fixed

## How it showed

By checking every step against every set of failed nodes. It has not been seen on real processes. No message is lost, and the queue resumes when one of the failed nodes returns.

- From {A, B, C} to {A, B, C, D, E} and back, the group has four voters for a round trip, and the loss of C and D stops it. From one copy to three, the loss of the first new one does.
- From {A, B, C} to {A, D, E} it passes through {A, B, D}, which the loss of B and D stops. The order is chosen so that those two are [never in one rack](rack-dies-in-drain.md)
  unless the start or the end has two there as well.

## Cause

The sets that can decide both before and after such a change are no majority of any set of voters, with or without one pair of reserves.

No order of plain promotions and demotions can help. From {A, B, C} towards five, the first step gives {A, B, C, D}, which {A, B, E} cannot decide for, or a pair, which {A, C, E} or {B, C, E} cannot.

## Fix

[Reserves](../reserves.md) already had the majorities of joint consensus, for one voter on each side. Now each side may be any odd set. One entry (`Regroup`) makes reserves of all who leave or come,
and a second leaves for one side. Learners are still added and removed one at a time. The new copies wait for one another, unless one is down or has no room, or a voter that leaves is down.

A copy used to choose between counting the voters and counting all, which cannot express these majorities. Now the library counts both sides, for a single replacement too, and that choice is gone.
Rejoining goes by a configuration's list of majorities, and needed one change. It allows for as many lost disks as are a minority of all who vote, which is two while two of three copies move.
At first we kept it at one, and the exhaustive check of `rejoin` objected.

We first thought of a second kind of reserve for changes of size, with a double move by way of five voters. That fails for five copies: {A, B, C} decides for both {A, B, C, D, E} and {A, B, C, F, G},
and is no majority of the seven.

## Test

`TestAResizeOrADoubleMoveSurvivesEveryFailureThatItsEndsDo`. `TestEveryChangeSurvivesEveryFailureThatItsEndsDo` takes every pair of sets of up to five voters, and `TestEveryStateOfARegrouping` every state between them.
`TestAnyStepServesThroughEveryFailureThatItsEndsDo` and the storm `TestRegroups` strike whole clusters in that step. The model has the scenes `regroup`, and takes random walks with six nodes.
One walk failed, before any change of members: a sole voter elected itself, went back to an old disk, and won the same term again. That is the failure of a majority, so those walks now spare its disk.
The exhaustive scene from one voter to three does not.

`TestAnOperatorGivesUpMembersInMidStep` gives up members in that step, by `drover recover` and `drover proceed-without`, as status advises. With `-every-set` it does so for every set of members, in five kinds of step.
It leaves out the sets that also take the metadata's majority. `TestTheMetadataIsRecoveredInMidStep` recovers the metadata itself.

## Cost

Configurations and changes have a new format. A move of several copies frees the first leaver's disk only when the slowest new copy is whole, and takes fewer entries than before.
A leader steps down and stands again if its group goes back, or gains or loses a learner, while it has reserves. That is one more election, in a move that a failure has already disturbed.

## Attack

By an independent tester, at `8c08065`. In 45 drains to five of ten nodes, with queues of 3 and 5 copies, kills, power cuts, blackouts, splits, and empty and old disks were aimed at the joint step. So were 16 more in which two nodes died for good, and 9 regrowths from one copy. Nothing was lost while a copy survived. **But `drover recover` is refused again and again** if two members die in that step and a lagging third reboots ([its entry](recover-refused-in-mid-step.md)). Only the metadata was made to shrink, since a drain that would shrink a queue is refused.
