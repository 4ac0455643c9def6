# Eight seeds that never came to rest

**Problem.** At `4954572`, eight of 201,600 seeds ended with "not at rest", and nobody had traced them. They have seven causes, and one is a loss and no stall.
To replay one, check out that commit and run `make sim STORM=Ambush SEED=3017274`.

A seed passes after almost any change, so a pass shows little. We applied each fix to that commit by itself, and compared the two stories.
Each time, the first difference was the step that the fix changes. Each test below fails without its fix.

| seeds | cause | test |
|---|---|---|
| Seeds 3016278, SickDisks 3000651 | A node came back at another address within a second. Its peers were told once, while they still trusted the old address, and it had no cause to speak to them first. A move and a publisher waited for good. The feed now repeats the metadata's addresses each second. | `TestANodeThatMovesQuicklyIsFoundAtItsNewAddress` |
| Seeds 3029398 | A declaration's last try accepted any majority, although the leader had just found the third node dead. The new queue then lost a second disk. A silent node now passes only if it may be slow. | `TestTheLastTryFoundsNoQueueOnANodeThatHasBeenFoundDead` |
| SickDisks 3036766 | A start could not delete a file beyond the end of its log, and left it for that segment to replace. The node was drained, so its log never got there, and the file kept its messages. | `TestALeftoverThatTheStartCouldNotDeleteGoesLater` |
| SickDisks 3025917 | Two of three nodes set their directories aside. One had a disk that was full while its reads failed for a time. It could not write the file that tests the device, and took that for proof of damage. | `TestAFullDiskThatCannotBeReadIsNotCorrupt` |
| | The other had copied a segment with bad sectors to a new file and ignored the read error, while its identity was still in memory. Mending either node is enough for this seed. | with the work on damaged segments |
| SickDisks 3005998 | A disk counted as repaired before its damaged segment had been copied, so the storm damaged a second copy. The queue rightly waited, but the operator knew of only one failed disk. | the same |
| Ambush 3017274 | A restored disk that had caught up was found old again. See below. | `TestARestoredDiskThatHasCaughtUpIsNotOldOnAnotherMachine` |
| Seeds 3000994 | **A confirmed message was lost.** Two disks had had the name n4. The metadata waited for one, which was gone. A queue waited for the other, which was running but could not answer without the metadata. `proceed-without n4` gave up both. | with the work on wrong advice |

**A wrong guess.** Two seeds ended with "group 1 has not caught up", so we first looked at the metadata. That was only the last complaint.
The operator's status queries each add an entry, and the run happened to end just after one.

## A mark from a forgotten run

A disk ran on machine A as run 4, and no peer heard of that run. It was then restored to run 2 on machine B, was found old, and caught up as run 3.
When it moved back to A, the mark of run 4 seemed to be from its future. Beside a disk that really was old, the metadata waited for an operator.

| option | |
|---|---|
| Leave it, and have the operator run the command that status prints. | The wait is safe. But only one disk had failed, and the simulator would have to accept a false verdict. |
| Let a mark from another run prove nothing. | It deletes a rule. But a cluster that is restored on running machines, from a backup older than their last reboot, would then serve unasked. |
| Number runs by the clock. | It covers every restore, and the seed passed. But the five run numbers in a frame's header each grow by four bytes, and the order would rest on clocks. |
| **A disk that knows that it is old skips 1,024 numbers.** | Other disks are unchanged, and so is every verdict on the restore itself. |

The last does not cover a disk that learns only after its start that it is old, as when its machine has rebooted too. That can still cost a needless wait, and never a wrong answer.

## Fresh seeds

With these five fixes on `13720bc`, we ran seeds from 4,100,000: 1,000 of Seeds, and 2,000 each of SickDisks and Ambush. That is too few to measure a failure which comes once in 25,000.
Only Ambush 4101974 failed. It is of the same kind as 3000994: one name gave up a disk that was gone and one that was running, which alone had a committed change of members.

## Left

If the metadata loses its majority for good, `no_metadata` [now names](tiny-disks.md) `drover recover --metadata`, which the simulator's operator never runs.
