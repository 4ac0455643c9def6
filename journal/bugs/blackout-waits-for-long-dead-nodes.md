# After a blackout, a queue waited for a node that had died long before, although two of its three copies were back.

Status: fixed

## How it showed

An independent check recovered the metadata of nine nodes, four of which were dead, and cut the power 30 s after they had died. All five others returned on their own disks.
27 of 31 queues then confirmed and delivered nothing, and status asked for the dead nodes or for `proceed-without`. At a0cb991 they had gone on. No message is known to be lost.
That broke P31 and P94 of [the list of promises](../../test/promises/PROMISES.md).

No recovery is needed. One dead node that has not been replaced yet is enough, and it need not be a voter of the metadata.

## Cause

[Another bug's fix](old-metadata-vouches.md) marks all registrations as rewound whenever the metadata rejoins without a sound answer, as it does after every blackout.
That also dropped their suspensions, which are the evidence that a disk has forgotten no promise to a node that was already down. Old metadata may have forgotten that a suspension was lifted.

## Fix

A rewound registration keeps its suspensions. They count if the node's machine has a [receipt](../../docs/internals/rejoin.md#receipts) in `--anchor-dir`, which shows that the node has acted on no later registration.
The disk is still doubted, so its copies ask all the others.

| option | why not |
|---|---|
| Keep the suspensions without further evidence. | Old metadata then excuses a node that has returned since, and confirmed messages are lost. |
| Begin no stage if every voter has answered. | They had all answered in the other bug too. |
| Let the third copy, or other nodes, witness that the node never returned. | They may all have been off. To lift no suspension without them would stop a queue whose majority is back. |

A dead node that was only a learner, in the middle of a move, was still waited for as a holder. Answers now say whom their sender has excused, and a node that all have excused is spared.

Machines that were given no `--anchor-dir`, or lose it in the blackout, still wait. [No rule can avoid that](../../docs/internals/rejoin.md#a-blackout-beside-a-dead-node-without-anchors).

## Test

In `internal/server/core`: `TestAQueueResumesAfterABlackoutBesideANodeThatWasLongDead`, `TestAQueueResumesAfterABlackoutBesideADeadLearner`,
`TestOldMetadataDoesNotExcuseANodeThatHasReturnedSince` and `TestASuspensionIsNotLiftedWhileItsReceiptCannotBeRemoved`.
In `test/sim`: `TestABlackoutBesideANodeThatWasDeadAlready`, and every other seed of `Blackout`. In the model of evidence: `ReceiptFirst`.

## Cost

A node syncs one small file in `--anchor-dir` when a peer goes down, and again before it deals with that peer on its return. If it can neither write nor remove that file, it waits and says so.

An operator who names an `--anchor-dir` must keep it with the data, and never restore it. Otherwise, if a majority of the metadata's disks goes back to the same time, that machine's copies do not wait for a node that was down then.

## Attack

An independent check restored machines together with their anchors, on real processes, and [lost confirmed messages](restored-machine-keeps-its-receipt.md) in the default directory. That now keeps no receipts.
With a named directory that was kept, or was lost, the same faults lost nothing. It found the argument that nothing on the disks could replace the receipt to be sound, and to hold for whole machines too.
