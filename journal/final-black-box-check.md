# The last black-box check

It was made on **d4f74d1** by a checker who wrote none of the product. **One later commit changed the product: b95e436, in what a restarted copy asks
of its witnesses (promise 6). The runs on d4f74d1 do not cover it;** [a shorter check](#again-on-b95e436) does.
The promises were listed afresh from the design, the README, `docs/` and the runbooks, and compared with what
[test/blackbox](../test/blackbox/README.md) judges. That page gives each rule and scene.

## Result

**272 runs, of which 271 passed, with 15,744,239 confirmed messages. None was lost, damaged, reordered, repeated unflagged or falsely confirmed.
One run failed, because its scene missed its aim.** No run was repeated. The machine had 32 cores and other work on it, with load
averages up to 195, and the data was in memory.

| scenes | seeds | at a time | runs | failed | confirmed in those that passed |
|---|---|---|---|---|---|
| ordinary | from 100,000 | 4 | 160 | 0 | 3,440,257 |
| `--large` | from 101,000 | 2 | 61 | 0 | 9,393,451 |
| `--aimed` | from 102,000 | 2 | 48 | **1** | 2,895,890 |
| seeds that once showed a bug | 221, 261, 84038 | 1 | 3 | 0 | 14,641 |

Time ran out before the last four of 65 large runs: two were stopped, without a verdict, and two never began. The diaries of 252 runs were counted. They have
2,321 kills (a few of nodes already dead), 81 SIGTERMs, 67 pauses, 576 cuts in one direction, 320 resets of all links, 134 emptied disks, 115 old ones, 531 flipped bytes
and 557 drain commands.

**Seed 102026 (`four-voters`) caught no queue in the step in five tries,** which fails a run. It broke no rule, but it ended before its queues were read out, so `lost`
was not judged for it. In four tries the scene drew the absent node and the drained one from one rack. No queue is on both, so the step
never came. The scene has not been changed.

The first try showed **a weakness of the product**. All nodes had restarted 4 s before one died and another was drained, and the drain stood still until the dead
one returned, 20 s later. Staged on its own, about 112 of 650 queues stopped moving until some 30 s after the restart: 3 runs of 3, and the same on f4c2db9. By reading, a *new* learner on a node that has just restarted also
waits `--witness-wait` for a dead voter's word. In one more run all 114 such queues confirmed meanwhile, but `explain` said "a copy is catching up" and `status` named no cause.
No promise is broken, but those queues stay a copy short for that long. It is not fixed.

## Again, on b95e436

Another checker, who also wrote none of the product, ran the same scenes unchanged, at load averages up to 220.
**160 runs and 9,719,652 confirmed messages. None was lost, damaged, reordered, repeated unflagged or falsely confirmed. One run failed, on two nacks.**
No run was repeated. Time ran out on the 276 that were planned: 8 were stopped without a verdict, and 108 never began.

| scenes | seeds | at a time | runs | failed | confirmed in those that passed |
|---|---|---|---|---|---|
| ordinary | from 110,000 | 3 | 93 of 160 | 0 | 1,916,730 |
| `--large` | from 111,000 | 3 | 39 of 65 | **1** | 6,210,388 |
| `--aimed` | from 112,000 | 2 | 25 of 48 | 0 | 1,529,829 |
| seeds that once showed a bug | 221, 261, 84038 | 3 | 3 | 0 | 14,470 |

**Seed 111007 (`cut-off`) broke `calm-nack`. It was a weakness of the product, and was [fixed](sessions.md) after these runs.** A queue had been deleted and declared again through another node.
Of three publishes to it, the first was confirmed and the others were nacked within 40 ms, 23 s into the cut of a node that the client did not use. By reading, the node still
knew the name's old queue and sent them there. The metadata said "deleted" before the old leader had refused the last two, so they might have been applied
and could not be sent on (`session.close`). Delaying those two by 30 ms in `queuehost`'s test world gives the same three outcomes; the logs cannot
confirm that this is what happened. That rule is far older than b95e436, and no node had yet restarted. A nack is safe, but the guarantees did not list this one.

No scene aims at the case that b95e436 fixes. `TestAnOldDiskFromBeforeAMoveAsksItsLearner` does, and loses 20 of 21 entries on its parent.
`TestALearnerWithTheLongestLogDoesNotDelayAnElection` fails if a learner is waited for, or if its log counts. A reading found nothing that the commit makes worse,
and [four older gaps](old-disks.md#a-blackout-in-mid-move): two stop a queue for 30 s after a blackout, and two let an old disk lose entries.

## The promises, and how each is checked

Names in `code` are rules and scenes of the black-box check. The counts are cases judged in the runs on d4f74d1.

| the six promises | how | cases |
|---|---|---|
| 1. A confirmed message is never lost: in a fan-out, a transaction, a dead letter, or a queue of one or five copies | `lost`, `foreign`: every queue is read to its end, and every byte compared | 15,744,239 |
| 2. Confirm order; no gaps, through reconnects and requeues | `order`; `gap` | 16,179,137; 14,972,476 |
| 2. Repeats are flagged | `flag` | 912,775 |
| 3. A queue with a majority confirms; an unsafe change waits and says why; "drained" is true | `available`; `unsafe-change`; `drained` | 108,152; 72; 90 |
| 3. A queue that loses a voter in the step with two or four resumes when the node that it was replacing returns | `mid-step` | 340 |
| 4. No confirm without a majority | `false-confirm` | 248,613 |
| 5. Members match the metadata in 5 minutes; drained nodes hold no byte of a message | `members`; `residue` | 2,577; 809 |
| 6. An old or empty disk does not answer first | `stale-answer`, and `lost` afterwards | 735 |

| what else the documents promise | how | cases |
|---|---|---|
| Moves, elections and restarts of other nodes cause no nack and no repeat | `calm-nack`; `bystander` | 709,960; 111,031 |
| A node that is cut off for 15 s closes with 320, fails `/readyz` and reopens, but not beside a queue's majority. A drain, a SIGTERM or maintenance confirms first | `let-go` | 109,760 |
| `drover recover` refuses while a majority lives, works when none does, and holds when the old majority returns | `recover` | 65 |
| Waits are bounded; nothing crashes a node; `converged` is not early | `hang`; `crash`; `converged` | 56,932; 190,074; 2,216 |
| Exit codes, logins, the secret, a foreign disk, a directory in use, malformed bytes; no secret in a log | `surface` | |
| Without a queue's majority: a nack after 30 s, 541 for a get, and a declare succeeds. Five copies bear two lost disks | `farewell` | |
| Without the metadata, known queues go on, and a publish that needs it is nacked, not dropped. The scene allows 20 s for "about 10" | `no-metadata` | |
| A bind holds once answered; a deleted queue's messages never return | every scene | |
| Repair is unasked, holds back when over a quarter vanish, and a drain overrides that; a new node gets a share | `attrition`, `hold-back` | |
| A drain ends with its nodes dead or alive, picks another target, can be undone and repeated; a dead one erases its data on return | `rack`, `dying-drain`, `overlap` | |
| A rolling restart moves nothing; a node in maintenance is not replaced | `rolling` | |
| A damaged log is never served; a disk is the same node at another address | `storm`, `bulk`; `new-address` | |
| Set-aside files are kept, then deleted; `moves limit` keeps its rate; `audit` names a drain; a queue declared among few nodes gets its other copies | `housekeeping` | |
| A declare fails after about 10 s without the metadata's majority | **no kept scene.** A throwaway one, 8 runs with voters killed or paused, got 541 after 10.0 to 10.2 s | |

**Not checked here:**

| | what does cover it |
|---|---|
| A confirm survives a power cut. A killed process keeps its page cache. | the simulator and `wal`'s tests, on a modelled disk; [true power loss](../docs/performance-scale.md#power-loss), on the commits named there |
| Stalled and full disks under load; clocks that jump | `make chaos` |
| The [compatibility page](../docs/compatibility.md): exchanges, returns, policies, TTLs, limits, temporary queues, delivery attempts, blocked publishers, permissions, TLS, import, `/api/` | `interop`, with at most one fault and no load |
| Every figure for speed and size, the soak's levels, and 50 bytes for each past queue | the lab, on the commits that its pages name |
| A declare waits up to 25 s for metadata that is only slow; founders must have just answered | **nothing from outside**; tests of `controller` and `sim` |
| A step rests on answers under 1.5 s or 250 ms old; a learner has caught up before it votes | **nothing from outside** but their consequences; `reconcile` and `sim` |
| An old binary refuses a newer disk; another peer protocol is refused | one trial by hand of the first (78101, below); `wal`, `meta` and `transport`. **No rolling upgrade between two versions was run.** |
| A failed sync stops the node; `recover` takes back an unknown queue | **nothing from outside**; the packages' own tests, if any |
| What `explain`, the console and the metrics say; `--config`; other values of `--witness-wait`, `--moves-max` and `--neighbours`; the files in `deploy/` | the same |
| The limits that [the guarantees](../docs/guarantees.md) admit, such as a third failure in mid-step | the scenes ruin one disk, or one rack's, at a time |

## Do the aimed scenes reach what they aim at?

On b691ee7, which has no [reserves](reserves.md), `two-voters` failed 5 runs of 5 (78000, and 78400 to 78403), and all 16 caught queues stayed stuck.
With reserves, all 297 queues that 48 aimed runs caught resumed (seeds from 78,200 and 78,300). Earlier, `cut-off` failed on bc502b4, which kept its clients,
and `deep-moves` failed on a planted bug in large snapshots. The large and aimed scenes judge few stale answers, so there promise 6 rests on `lost`.

## A reading of the last two fixes in d4f74d1

Neither d351c5b nor d4f74d1 showed a defect. The first one's test fails on 5 of 5 seeds without it. The second leaves two things open:

- It adds two conditions to a promotion, and only one is guarded. Without `Owing`, ambush 9128460 fails again. Without the round trip (`learnerTripMax`), it passes.
- It covers only the learner. By reading, a leader that was paused still takes the *voters'* waiting answers to be new, so those can be older than
  the 1.5 s and 250 ms of [promise 3's limits](../docs/guarantees.md#3-no-change-costs-a-queue-its-majority), by the length of the pause. The change must still commit on a majority,
  so we see no way to lose a message by it. It was not reproduced.

## Earlier checks, and every run that failed

Each fix meant starting again, so the batches on the three commits before d4f74d1 were stopped early. Runs that were under way then have no verdict.

| commit | seeds | runs | failed | why |
|---|---|---|---|---|
| f4c2db9 | from 90,000, 91,000 and 92,000; 221, 261, 84038 | 80 | 0 | But a reading found a declare that could never succeed, fixed in d351c5b. |
| d7b3052 | from 84,000, 85,000 and 86,000; 221, 261 | 126 | 1 | **84038 (`no-metadata`): a nack took 20 s, where about 10 are promised. A bug**, fixed in 77b8249. |
| 9f6201b | from 80,000, 81,000, 82,000 and 83,000; 221, 261 | 115 | 1 | 82001 (`two-voters-mixed`) broke `gap` and `order`: the scene's own gets competed with its reader ([verdict](test-changes.md)). |
| while the aimed scenes were written | from 78,000, without the five on b691ee7 | 115 | 3 | 78001: a shell's exit killed a paused node with SIGHUP. 78002: a node that was paused at that moment never answered again, so four queues stayed stuck; the same cause is inferred. 78101: a throwaway scene started an old binary on a newer disk, and it refused, as it should. |
| b691ee7 | from 70,000 to 74,000; 221, 261 | 265 | 1 | 71000 (`many-rack`) broke `drained`: four queues seemed to have two voters, as the check read the nodes in turn while they moved. That is shown for two and inferred for two. It now asks all at once, which narrows the race and does not close it ([verdict](test-changes.md)). |
| just before b691ee7 | from 60,000 | 64 | 0 | |
| bc502b4 | from 53,000; 221, 261 | 64 | 0 | |
| bc502b4 | from 52,000 | 40 | 7 | 52020: the check's own client deleted a message unread ([test-changes.md](test-changes.md)). 52008, 52014, 52015, 52028, 52029 and 52036 (and 52034, which was stopped): nacks, flagged repeats, moves and timeouts without a fault. Probably starvation, at the lowest priority and load averages of 300 to 680; untouched nodes were reported down. |
| 9fa46d3 | from 51,000 | 105 | 1 | 51063: the same false alarm as 71000. |
| 957fdb3 | from 50,000 | 49 | 2 | 50036, 50056 (first 40059): after `drover recover`, a node nacked its first publish to a queue. A bug, fixed in 9fa46d3. |
