# A queue can need an operator although each of its messages has a sound copy

Status: open

## How it showed

It is what [an earlier fix](snapshot-frees-the-only-sound-copy.md) left, and the guarantees name it as an exception. An independent review staged it in simulated time, and not on real nodes.
One copy of three is away while 300 messages follow a backlog of 40. The backlog's last message is then damaged on the other two. After the third has returned, a consumer gets 39 messages, and the queue waits for `drover salvage`.
Nothing is lost: the salvage sets the sound copy aside. Two copies of three have failed, so promise 1 does not cover it.

## Cause

A damaged block is repaired whole. The copy that returns has the message, but not the later ones that share its block, so it cannot make that block.
The same follows if the message has gone from one page to another meanwhile.

## What was tried

Recipes of pages end the wait if the copy has every message of the block. [Three other remedies](../repaired-too-soon.md#what-is-not-mended) failed on paper. Nothing was built for this case.

## Test

`core`: `TestOneSoundCopyNeedsNoOperatorIfItHasMissedTheRestOfItsBlock` is expected to fail. `TestOneSoundCopyNeedsNoOperatorIfItHasMissedNoMessage` is its control.
