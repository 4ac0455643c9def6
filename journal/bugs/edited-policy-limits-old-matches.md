# An edited policy gave its new limits to queues that only its old pattern matched

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A harmless policy for `^jobs` was replaced by one with a TTL for `^tmp`. Queues named `jobs.N` that were being declared at that moment got the TTL,
and lost 12 confirmed messages in 20 edits. When two edits overlapped, up to 4,800 messages were cut by a length limit that was never meant for their queues. On real nodes, both now lose none.

## Cause

The controller matches names off the loop, and its command carried only the name of the policy that it had found. The metadata looked that name up when it applied the command, by which time the policy could be another.

## Fix

The command also carries a digest of the policies that matched. If they have changed, a sweep's item is passed over, since the change starts another sweep over the old pattern.
A declaration is refused as unavailable, so its node sends it again, and it is matched again. That covers exchanges, and queues that are taken back, too.

A revision of the vhost's whole set would be simpler, but then a stream of unrelated policies could hold up every declaration.

## Test

`controller`: `TestAnEditedPolicyNeverLimitsAQueueThatOnlyItsOldPatternMatched`.

## Cost

The format of the metadata is now 3. A declaration that crosses a change of its own policy takes another round trip.

## Attack

By an independent tester, at `928eb7d`. Holds. While four clients edited and deleted a policy and an operator policy, 1,000 queues were declared and each kept its confirmed message; no declare failed or took a second.
