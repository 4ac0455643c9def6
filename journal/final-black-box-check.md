# The last black-box check

It was made on **b691ee7**, the last commit that changed the product, by a checker who wrote none of the product.
The promises were listed afresh from the design, the README, `docs/` and the runbooks, and compared with what
[test/blackbox](../test/blackbox/README.md) judged. That page gives each rule and scene.

## Result

**265 runs and 19,025,850 confirmed messages. None was lost, damaged, reordered, repeated unflagged or falsely confirmed.
One run failed, by a fault of the check.** No run was repeated. The machine had 32 cores and other work on it, with load
averages up to 130, and the data was in memory.

| scenes | seeds | at a time | runs | failed | confirmed messages |
|---|---|---|---|---|---|
| ordinary | from 70,000 | 3 | 140 | 0 | 3,021,421 |
| `old-disk`, on the seeds that once lost messages | 221, 261 | 1 | 2 | 0 | 5,672 |
| `--large` | from 71,000 | 3 | 78 | **1** | 12,297,686 |
| `many-rack` * | from 72,000 | 1 | 12 | 0 | 700,373 |
| `--large`, with the broker built with `-race` * | from 73,000 | 2 | 13 | 0 | 2,568,441 |
| ordinary * | from 74,000 | 6 | 20 | 0 | 432,257 |

**Seed 71000 (`many-rack`) broke the rule `drained`:** as a drain ended, four of 2,048 queues seemed to have two voters. Balancing had
begun, and was moving all four from n4 to n2. The check read the nodes in turn, n2 before it had a vote and n4 after it had let go.
Every copy, and the listing, named three voters. For two queues the record shows the finished move; for the other two that is inferred.
The check now asks all nodes at once (the rows marked *). That narrows the race and does not close it: see the independent verdict in
[test-changes.md](test-changes.md).

## The promises, and how each is checked

The counts are cases judged in the batches from 70,000 and 71,000. **New** marks what no earlier black-box check covered.

| promise | how | cases |
|---|---|---|
| 1. A confirmed message is never lost: in a fan-out, a transaction, or as a dead letter | `lost`, `foreign`: every queue is read to its end, and every byte compared | 15,319,107 |
| 2. Confirm order; no gaps, through reconnects and requeues | `order`; `gap` | 15,752,891; 15,057,669 |
| 2. Repeats are flagged | `flag` | 923,231 |
| 3. A queue with a majority confirms; an unsafe change waits and says why; "drained" is true | `available`; `unsafe-change`; `drained` | 73,029; 63; 80 |
| 4. No confirm without a majority, now through cuts of up to 45 s | `false-confirm` | 321,491 |
| 5. Members match the metadata in 5 minutes; drained nodes hold no byte of a message | `members`; `residue` | 2,079; 748 |
| 6. An old or empty disk does not answer first | `stale-answer`, and `lost` afterwards | 551 |
| Moves, elections and restarts of other nodes cause no nack and no repeat | `calm-nack`; `bystander` | 731,911; 135,436 |
| `drover recover` refuses while a majority lives, and works when none does | `recover` | 56 |
| Waits are bounded; nothing crashes a node; `converged` is not early | `hang`; `crash`; `converged` | 37,404; 155,959; 2,150 |
| Exit codes, logins, identity; rolling restarts move nothing; repair is unasked; retirement sticks | `interface`, and the scenes | 4,655 |
| **New:** a node cut off for 15 s closes with 320, refuses clients, fails `/readyz`, and opens after the heal; not after short cuts, nor beside a queue's majority | `let-go`, in `cut-off` | 158,775, with the next |
| **New:** a drain, a SIGTERM or maintenance closes with 320, after confirming all that was passed on | `let-go`, in `farewell` | |
| **New:** without a majority, a nack after 30 s, 541 for a get, and a declare succeeds | `farewell` | |
| **New:** without the metadata, a publish that needs it is nacked, and not dropped as unroutable | `no-metadata` | |
| **New:** five copies bear two lost disks | `farewell` | |
| **New:** repair holds back when over a quarter vanish, and a drain overrides that; a new node gets a share | `hold-back` | |
| **New:** a disk is the same node at another address | `new-address` | |
| **New:** promises 1 to 5 on 14 to 16 busy nodes, with queues of 30,000 messages, and with 2,000 queues | the crowded, deep and many scenes | |

**Not checked here:**

| | what does cover it |
|---|---|
| A confirm survives a power cut. A killed process keeps its page cache. | the simulator and `wal`'s tests, on a modelled disk |
| Stalled disks; clocks that jump | `make chaos` |
| Full disks, temporary queues, policies, TTLs and limits across a change of leader, returns, permissions | `interop`, with one fault and no load |
| A failed sync stops the node; files that were set aside are kept; `recover` takes back an unknown queue | only the packages' own tests, if any |
| The rate of `moves limit`; `audit`, `explain` and the values of metrics; two versions side by side | the same |
| The limits that [the guarantees](../docs/guarantees.md) admit, such as a disk lost while a queue has two voters | the scenes ruin one disk, or one rack's, at a time |

## Do the new scenes reach what they aim at?

- On bc502b4, which kept its clients when cut off, `cut-off` fails `let-go`. In the first run on the new code, nodes closed 16.5 to 16.8 s after the cut,
  and were open within 0.7 s of the heal.
- With a counter added to the poller, three nodes of a crowded run read in rounds for 28 to 85% of each 5 s, so they change mode often.
- With a planted bug that leaves the last message out of snapshots of over 10,000, `deep-moves` failed in 7 s, by a panic in the log.
- `deep-blackout` judged only 6 stale answers in 6 runs, so it rests on `lost`.

Before the product was frozen, 64 more runs on the commits just before it (seeds from 60,000) all passed.

## Earlier checks

They ran at the lowest priority on a busy machine.

| commit | seeds | runs | failed | why |
|---|---|---|---|---|
| 957fdb3 | from 50,000 | 49 | 2 | 50036, 50056 (first 40059): after `drover recover`, a node nacked its first publish to a queue. A bug, fixed in 9fa46d3. |
| 9fa46d3 | from 51,000 | 105 | 1 | 51063: the same false alarm as 71000. |
| bc502b4 | from 52,000 | 40 | 7 | 52020: the check's own client deleted a message unread ([test-changes.md](test-changes.md)). 52008, 52014, 52015, 52028, 52029 and 52036 (and 52034, which was stopped): nacks, flagged repeats, moves and timeouts without a fault. Probably starvation, at load averages of 300 to 680; untouched nodes were reported down. |
| bc502b4 | from 53,000; 221, 261 | 64 | 0 | |
