# A few large dead letters that waited stopped all the other letters of their queue

Status: fixed

## How it showed

Found by an independent tester of the queues, with no fault at all. The documents say that up to 1,023 later letters pass one that waits for a full target, or for a route.
Behind 25 letters of 100 kB, or one of 2.2 MB, none of 100 did. And a letter that alone exceeded its target's `x-max-length-bytes` waited for ever, though that queue was empty. None was lost.

## Cause

Every round routes the letters from the oldest on, until they fill its 4 MiB of memory. Letters that waited filled it in every round.
And a target with `reject-publish` refused whatever would take it past its limit, even if it held nothing.

## Fix

While there are later letters, one that waits is kept without its body (then `deadletter/outline.go`, which [cursors](../letter-cursors.md) have since replaced). Every round still routes all the earlier letters at the same instant as the later ones, so the order is kept as before.
A body is read again when its letter is sent. Full targets take turns for that, and a target whose turn it is not gets no later letter either.

A target that has no ready message takes a letter that exceeds its `x-max-length-bytes`, unless that limit is zero.

## Test

`queuehost`: the four tests in `large_test.go`. `TestLargeLettersArriveOnceAndInOrder` guards the order, and the other three fail without the fix. On real nodes two of the tester's scenes pass as they were. In the third the large letter now arrives, and fills its target. The others follow once it is consumed.

## Cost

A target can exceed its `x-max-length-bytes` by one letter. The log's format is now 10, and the handshake's 15.

A new leader reads every letter that waits once. Their headers take up to 1/128 of a node's memory, and when that is used up, fewer later letters pass.
So do fewer if each of those that wait has over 16 targets, since a round routes at most 16,384 copies.

## Attack

By an independent tester, at `c76f406`. Two runs sent 890 confirmed letters each, of 0 bytes to 5 MB, through a headers and a topic exchange, to four full targets with slow consumers, one open target and one that was bound late. Through 33 kills and freezes of the leader, of another node or of all nodes, every letter arrived whole and in order, and every repeat was flagged. The open target had all of its letters while the others were full. The earlier build got only 36 deliveries through in that scene. The two earlier scenes of letters that wait for a full target and for a route pass too.
