# A few queues took 20 s longer to converge after an old disk or a power cut

Status: fixed

## How it showed

Independent checks put an old disk back among many idle queues. Seven to nine queues then had a lagging copy for 20 to 35 s, and status said that a copy was too slow.

## Cause

A copy that is in doubt answers no offer of a snapshot, even one from which it has just been made. Its leader made the next offer after 2 s, and doubled that each time, up to 32 s.
So the wait was about as long again as the copy had taken to rejoin. The checks had guessed at the 30 s for which seats ignore a member that has returned, which is [a rarer cause](../faults-in-mid-drain.md#wrong-guesses-and-what-failed).

A second wait added up to 4 s. A copy on an old disk also asks members that have joined since, and it got no news when one of their nodes came back.

## Fix

A copy pokes its members when it begins to take part. A leader that awaits an answer from it then sends an empty append if the copy has the snapshot, and otherwise another offer.
A node says nothing about a shelf that it lacks until it could take one. A copy asks any node again as soon as that returns.

## Test

`multiraft`: `TestAnOfferIsFollowedUpAsSoonAsItsCopyHasRejoined` and `TestAnOldDiskAsksAMemberThatItHasMissedAsSoonAsThatReturns`. Both fail without the fix.
