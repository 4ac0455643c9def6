# Idle followers stayed an entry behind for half a minute

Status: fixed

## How it showed

After a drain with faults, the [check of the promises](../promise-checks.md) saw a few followers that had not applied their queue's last entry for 26 to 54 s. Nothing was lost.

## Cause

When a group goes quiet, its leader waits half a second and then tells each follower what is committed, as far as that follower has acknowledged. One that answered later was never told.

And a leader that probes a slow follower can send an append which begins before that follower's commit index. Raft's library ignores all of it, and the leader takes its entries for sent.
If no other entry came, the follower lacked those, while it counted as caught up.

Both ended at the next audit. Tests reproduce them; the check's own runs were not traced.

## Fix

A leader that owes no notice sends one when an answer shows that a follower has more than it was told of. A follower skips the committed part of an append, and takes the rest.

## Test

`multiraft`: `TestASlowFollowerHearsOfTheLastCommit` and `TestAFollowerBehindASlowLinkGetsTheLastEntries`. Both fail without the fix.
