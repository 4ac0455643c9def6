# While a queue changes its number of copies, or moves several at once, failures can stop it that would not have before or after.

Status: open

## How it showed

By checking every step against every set of failed nodes. It has not been seen on real processes. No message is lost, and the queue resumes when one of the failed nodes returns.

- From {A, B, C} to {A, B, C, D, E} and back, the group has four voters for a round trip, and the loss of C and D stops it. From one copy to three, the loss of the first new one does.
- From {A, B, C} to {A, D, E} it passes through {A, B, D}, which the loss of B and D stops. The order is chosen so that those two are [never in one rack](bug-rack-dies-in-drain.md)
  unless the start or the end has two there as well.

## Cause

The sets that can decide both before and after such a change are no majority of any set of voters, with or without one pair of reserves.

## What was tried

We tried every first step on paper. Each promotion, demotion or replacement of one voter is stopped by some failure that both ends survive.

## What is left to try

Full joint consensus closes it, but the design asks for changes of one server at a time, and rejoining is proved only for those. For a change of size alone, a second kind of
reserve would do: the voters with either one of two reserves.

## Test

`TestAResizeOrADoubleMoveSurvivesEveryFailureThatItsEndsDo`, which is expected to fail.
