# The last black-box check

It was made on **9fb2dea**, the last commit that changes the product, by a checker who wrote none of it.
The promises were listed afresh from the design, the README, `docs/` and the runbooks, and compared with what
[test/blackbox](../test/blackbox/README.md) judges. That page gives each rule and scene.

## Result

**All 279 runs passed, with 15,683,370 confirmed messages. None was lost, damaged, reordered, repeated unflagged or falsely confirmed.**
Every planned run finished, and none was repeated. The machine had 32 cores and other work on it, with load averages of about 100 to 200,
and the data was in memory.

| scenes | seeds | at a time | runs | failed | confirmed |
|---|---|---|---|---|---|
| ordinary | from 130,000 | 5 | 160 | 0 | 3,109,014 |
| `--large` | from 131,000 | 3 | 65 | 0 | 9,838,679 |
| `--aimed` | from 132,000 | 2 | 48 | 0 | 2,569,920 |
| seeds that once failed | 221, 261, 84038, 102026, 111007, 120035 | 1 | 6 | 0 | 165,757 |

Their diaries have 2,608 kills (a few of nodes already dead), 87 SIGTERMs, 74 pauses, 632 cuts in one direction, 350 resets of all links,
139 emptied disks, 136 old ones, 512 flipped bytes and 651 drain commands.

A seed does not fix the timing, so an old seed that passes proves little. And each of the two checks before this one found a needless nack,
once in about 150 runs. A fault as rare as that could have been missed here.

## The last two fixes

A reading found no way in which either loses, repeats or falsely confirms a message. The trials below used throwaway code.

**A new learner follows the changes that it has missed (9fb2dea).** All seven nodes restart, one is killed 4 s later, and another is drained.
On eb85935, 8 to 41 of 650 queues then stood still until 30 s after the restart, in 3 runs of 3. Now none did, in 8 runs: the last voter had left the node within 10 s of the command.
Three runs that drained the dead node did not stall either.

In `multiraft`'s test cluster, 40,000 blackouts amid random changes, each with one old disk, lost nothing and never stalled. The code of eb85935 stalls in 4 of them.
They say little about safety here, since 6,000 of them also passed with the rule planted wrong. Of six planted bugs, the kept tests caught three.
The other three now have tests.

**A new session asks first, unless it has just heard the node (da809c2).** Of 20,000 simulated deletions under delays, losses and elections, none gave a publish the wrong answer.
The first publish to a node that has not been heard for 1.25 s costs one more round trip: 2.6 ms where it took 1.6, on simulated links of 0.5 ms.
If that node is silent and another leads, it takes 3.5 ms where it took 23. By reading, such a session also greets all three copies, so in a large cluster it
can open three links where it opened one. That was not measured. One test had been weakened, and was [restored](test-changes.md).

**The upgrade,** by hand, on three nodes. A node of 9fb2dea among two of eb85935 logged `incompatible peer protocol` and stayed out, as the runbook says.
Going back worked, and so did upgrading all three together. All 3,000 messages were there, in order.

## The promises, and how each is checked

Names in `code` are rules and scenes of the black-box check. The counts are cases judged on 9fb2dea; none was a violation.

| the six promises | how | cases |
|---|---|---|
| 1. A confirmed message is never lost: in a fan-out, a transaction, a dead letter, or a queue of one or five copies | `lost`, `foreign`: every queue is read to its end, and every byte compared | 15,683,370 |
| 2. Confirm order; no gaps, through reconnects and requeues | `order`; `gap` | 16,202,278; 15,042,022 |
| 2. Repeats are flagged | `flag` | 886,933 |
| 3. A queue with a majority confirms; an unsafe change waits and says why; "drained" is true | `available`; `unsafe-change`; `drained` | 111,084; 72; 81 |
| 3. A queue that loses a voter in the step with two or four resumes when the node that it was replacing returns | `mid-step` | 362 |
| 4. No confirm without a majority | `false-confirm` | 361,542 |
| 5. Members match the metadata in 5 minutes; drained nodes hold no byte of a message | `members`; `residue` | 2,607; 822 |
| 6. An old or empty disk does not answer first | `stale-answer`, and `lost` afterwards | 822 |

| what else the documents promise | how | cases |
|---|---|---|
| Moves, elections and restarts of other nodes cause no nack and no repeat | `calm-nack`; `bystander` | 727,655; 125,097 |
| A node that is cut off for 15 s closes with 320, fails `/readyz` and reopens, but not beside a queue's majority. A drain, a SIGTERM or maintenance confirms first | `let-go` | 95,530 |
| `drover recover` refuses while a majority lives, works when none does, and holds when the old majority returns | `recover` | 65 |
| Waits are bounded; nothing crashes a node; `converged` is not early | `hang`; `crash`; `converged` | 58,620; 177,902; 2,294 |
| Exit codes, logins, the secret, a foreign disk, a directory in use, malformed bytes; no secret in a log | `interface` | 87,423 |
| Without a queue's majority: a nack after 30 s, 541 for a get, and a declare succeeds. Five copies bear two lost disks | `farewell` | |
| Without the metadata, known queues go on, and a publish that needs it is nacked, not dropped. The scene allows 20 s for "about 10" | `no-metadata` | |
| A bind holds once answered; a deleted queue's messages never return | every scene | |
| Repair is unasked, holds back when over a quarter vanish, and a drain overrides that; a new node gets a share | `attrition`, `hold-back` | |
| A drain ends with its nodes dead or alive, picks another target, can be undone and repeated; a dead one erases its data on return | `rack`, `dying-drain`, `overlap` | |
| A rolling restart moves nothing; a node in maintenance is not replaced | `rolling` | |
| A damaged log is never served; a disk is the same node at another address | `storm`, `bulk`; `new-address` | |
| Set-aside files are kept, then deleted; `moves limit` keeps its rate; `audit` names a drain; a queue declared among few nodes gets its other copies | `housekeeping` | |

**Not checked here:**

| | what does cover it |
|---|---|
| A confirm survives a power cut. A killed process keeps its page cache. | the simulator and `wal`'s tests, on a modelled disk; [true power loss](../docs/performance-scale.md#power-loss), on the commits named there |
| Stalled and full disks under load; clocks that jump | `make chaos` |
| The [compatibility page](../docs/compatibility.md): exchanges, returns, policies, TTLs, limits, temporary queues, delivery attempts, blocked publishers, permissions, TLS, import, `/api/` | `interop`, with at most one fault and no load |
| Every figure for speed and size, the soak's levels, and 50 bytes for each past queue | the lab, on the commits that its pages name |
| A declare fails after about 10 s without the metadata's majority, and waits up to 25 s if it is only slow | tests of `controller`. On d4f74d1 a throwaway scene got 541 after 10.0 to 10.2 s, in 8 runs |
| A new learner does not wait for a dead voter. No scene fails on a stall of 30 s | tests of `multiraft`, and the throwaway scene above |
| Buffers are bounded; a slow queue holds up no other; a backlog is not kept in memory | **nothing from outside** but the lab's figures for memory |
| A step rests on answers under 1.5 s or 250 ms old; a learner has caught up before it votes | **nothing from outside** but their consequences; `reconcile` and `sim` |
| An old binary refuses a newer disk; another peer protocol is refused | one trial by hand of each (78101 below; the upgrade above); `wal`, `meta` and `transport`. **No rolling upgrade between two versions that speak the same protocol was run.** |
| A failed sync stops the node; `recover` takes back an unknown queue | **nothing from outside**; the packages' own tests, if any |
| What `explain`, the console and the metrics say; `--config`; other values of `--witness-wait`, `--moves-max` and `--neighbours`; the files in `deploy/` | the same |
| The limits that [the guarantees](../docs/guarantees.md) admit, such as a third failure in mid-step | the scenes ruin one disk, or one rack's, at a time |

## Do the aimed scenes reach what they aim at?

On b691ee7, which has no [reserves](reserves.md), `two-voters` failed 5 runs of 5 (78000, and 78400 to 78403), and all 16 caught queues stayed stuck.
With reserves, all 297 queues that 48 aimed runs caught resumed (seeds from 78,200 and 78,300). Earlier, `cut-off` failed on bc502b4, which kept its clients,
and `deep-moves` failed on a planted bug in large snapshots. The large and aimed scenes judge few stale answers, so there promise 6 rests on `lost`.
No scene aims at an old disk after a blackout in mid-move; [`multiraft`'s tests](old-disks.md#a-blackout-in-mid-move) do.

## Earlier checks, and every run that failed

Each fix meant starting again, so most of these batches were stopped early. Runs that were under way then have no verdict.

| commit | seeds | runs | failed | why |
|---|---|---|---|---|
| eb85935 | from 120,000, 121,000 and 122,000; five old ones | 135 | 1 | **120035 (`rolling`): a publish went to the stopped leader of a deleted queue, and was nacked. A bug**, fixed in da809c2. |
| b95e436 | from 110,000, 111,000 and 112,000; 221, 261, 84038 | 160 | 1 | **111007 (`cut-off`): two needless nacks, for a queue that had been deleted and declared again. A bug**, [fixed](sessions.md) in 73ff91d; its cause was inferred. A reading also found [four older gaps](old-disks.md#a-blackout-in-mid-move), since closed. |
| d4f74d1 | from 100,000, 101,000 and 102,000; 221, 261, 84038 | 272 | 1 | 102026 (`four-voters`) caught no queue in the step ([verdict](test-changes.md)). Its first try showed the stall of 30 s above. A reading found that no test needed `learnerTripMax`, and that a paused leader may act on old answers, which the guarantees now say. |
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
