# Auditing bodies, and random drains

A copy now follows the log before it has the bodies, so the end of its log no longer says what it holds.
The simulator's audit looked only at that. And its storms end by emptying every queue, which makes any
drain easy. An independent check closed both gaps.

## The audit

Each confirmed and unconsumed body must be readable on a majority of its queue's voters, less the disks
that have failed (`test/sim/bodies.go`). Reading a disk after a simulated power cut takes about a
millisecond, and a seed has about 1,400 steps that matter. So every such step gets a glance at the
replicas' memory, and a budget decides when disks are read. With 120 reads in a seed, 100 seeds took
86 s of CPU in place of 67. The budget was then cut by a third.

Right after a promotion only half of four voters may have a body. That is Raft's own rule, since the
three earlier voters committed it, and the audit allows for it.

Sixty ordinary seeds caught none of four planted bugs. Forty random drains caught two, and the scenes
in `bodies_test.go` catch all four. A filling copy that acknowledges too much loses a body only if a
second copy then drops it, which takes a scene set by hand.

## What was found

| found by | what | now |
|---|---|---|
| drain 427 of 600 | A new era ended the learners' filling. They were promoted and whole voters demoted, which left bodies on one copy. | A learner goes on filling in a new era. |
| `busy-move-limited.yaml`, short of CPU | The leader counted all the log that passed while a follower was a little behind, and kept none after 256 MiB. It offered about 50 needless snapshots, also to a healthy voter, and the move did not end. | The bound is on the follower's real distance. |
| a scene | A limit on moves went on working for minutes after it was lifted. | The scheduler has replaced that code, and the scene stays. |
| 2 drains of about 1,200 | A drain was accepted, and waited for room for good. In one, the dry run had trusted an earlier move that did not fit. | Neither seed fails with the planner that makes room, but a seed changes its course with the code. |

Two things are open. With the planner that makes room, 2 of 757 accepted drains still waited for room for good
(seeds 13 and 697). Each dry run cleared a node for a large copy with at most 20 KB to spare. The small copies
left, the large one then did not fit, and the balancer moved small ones back.

And a follower keeps no log for the others, so after a handover a member that is a
little behind gets a snapshot. With the whole cluster on one processor, a new voter then shrank from
1,822 to 1,026 MB, and fetched 880 MB again. The likely cause is that `Localize` drops the copy's own
unwritten spills. That was not confirmed.
