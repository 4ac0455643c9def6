# One publish to a large topic exchange froze a node for seconds

Status: fixed

## How it showed

On nodes of 16 GiB, a client gave an exchange 24,000 bindings of 255 words each, and published once. Another vhost waited 8 s for a confirm.

## Cause

A node built the exchange's index on the loop, in one turn.

## Fix

A large index is built off the loop, and catches up with the changes that came meanwhile. If those are heavy, or would void it, they are not acknowledged until it has served its waiting publishes. Very many changes in one turn, as when a queue with many bindings is deleted, void the index, which is then built anew.

## Test

`TestALargeRouterIsBuiltOffTheLoopAndMissesNoChange` in `internal/control/controller`.

## Cost

Publishes to such an exchange wait for the index, as before. After a mass deletion of its bindings they wait for it again, and so may further binds and deletions.

## Attack

An independent check published to an exchange of 3,000 long bindings while another client kept binding thousands more, and deleting their queue. The fix had brought a new bug: each index was void before it was ready,
so a publish was nacked where it had waited 2 s at most. Such changes now wait for the index (`TestHeavyChangesWaitUntilTheRouterThatIsBeingBuiltHasServed`).
