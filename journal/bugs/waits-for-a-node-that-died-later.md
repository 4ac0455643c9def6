# A queue waited for a node that had died while another was without power, although two of its three copies were up and current.

Status: fixed

## How it showed

An independent check cut the power of one node of seven, killed another 8 s later, and started the first on its own disk. The 9 of 40 queues that were on both waited until an operator ran `drover proceed-without`.

## Cause

After a power cut a copy must hear from each member with which it may have decided something. It was spared only those that it had itself suspended, and it cannot suspend a node while it is off.

## Fix

The node that is still up suspends the other, and leaves a [testament](../../docs/internals/rejoin.md#testaments) with the remaining copies. That stands in for its answer, once another copy has got as far.
The model found that our first version lost an entry which a caretaker had written. So a learner must answer too.

The wait remains in these cases:

- The second node dies within about 2 s of the first, before it has recorded a suspension. It may then have confirmed a message with the first alone, as in [the case of a wiped disk](../../docs/internals/rejoin.md#a-power-cut-beside-a-wiped-disk).
- The queue is moving, and a learner is away too.
- The third copy has not caught up with the testament, and so may lack a confirmed message.
- The third copy loses power too, or the metadata is rewound after the second node's death. That node may then have run again and been forgotten, as in [the case without anchors](../../docs/internals/rejoin.md#a-blackout-beside-a-dead-node-without-anchors).

## Test

`TestADeathWhileAnotherNodeIsWithoutPower`, in `test/sim`, `TestATestamentEndsAWaitOnceAnAnswerHasReachedIt`, in `internal/raft/rejoin`, `TestATestamentOutlastsARestartOfTheCopyThatKeepsIt`, in `internal/server/core`, and the model's scenes with testaments.

## Cost

There is a new kind of message, and answers and registrations have new fields. When a node goes down, each other copy of its queues sends one small message to each remaining member. Each node then writes those to its log, in one record of at most 64 KiB. That holds about 1,400, and any more are kept only in memory.

## Attack

By an independent tester, at `8c08065`. 46 random rounds on eight nodes each put back an old disk after a suspension had been lifted, with one copy behind and another dying 0 to 4 s later; 24 had a drain. None of 49,191 confirmed messages was lost or reordered, and every round converged unaided. The model's narrow orders around a removal were not aimed at.
