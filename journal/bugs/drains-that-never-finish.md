# Drains and copies of deep queues never finished

Status: fixed

## How it showed

A busy queue's new copy never caught up. A node that had been away needed room for its old backlog and the new one. A large queue, or a fifth copy, found no place although room could be made.
And damage to one cold block on each node stopped a drain.

## Cause

A copy was sent whole, as of one moment, and could follow the log only afterwards. The planner looked for room only where there was some already.

## Fix

A copy [follows the log at once, and fetches what it lacks](../holes.md) from any member. The planner [makes room](../making-room.md). Each of the five cases has since been played on real processes, and finished.

## Test

The tests of `internal/raft/fill`, `TestRoomIsMadeForALargeQueue` and `TestAFullCopyThatMissedMessagesRecoversOnceTheyAreConsumed`.

## Cost

While one voter of three is filling, its queue needs both of the others.
