# One publish to a large topic exchange froze a node for seconds

Status: fixed

## How it showed

On nodes of 16 GiB, a client gave an exchange 24,000 bindings of 255 words each, and published once. Another vhost waited 8 s for a confirm.

## Cause

A node built the exchange's index on the loop, in one turn.

## Fix

A large index is built off the loop, and catches up there with the changes that came meanwhile. Very many changes in one turn, as when a queue with many bindings is deleted, void the index, which is then built anew.

## Test

`TestALargeRouterIsBuiltOffTheLoopAndMissesNoChange` in `internal/control/controller`.

## Cost

Publishes to such an exchange wait for the index, as before. After a mass deletion of its bindings they wait for it again.
