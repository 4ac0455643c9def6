# The black-box check of rejoining

An independent check, by someone who wrote none of the product, of the six promises and of the new way of rejoining. It first took the
[shields](shields.md#the-lab-and-the-black-box) out of the lab and the black box, and then attacked each limit that the documents state.
[The black box's own page](../test/blackbox/README.md) lists every promise, and the rule and scene that judge it.

    make blackbox
    go run ./test/blackbox --scene two-of-five
    bin/drover-lab chaos --nodes 3 --racks 3 --runs 20

## What it found

| finding | scene | outcome |
|---|---|---|
| **A queue of five copies lost 20 of 20 confirmed messages,** in 3 runs of 3. Two copies lagged, two disks went back a moment, and the intact one booted 9 s late | `two-of-five` | Fixed in 2ffe4c2 |
| **A queue of three lost confirmed messages with one old copy,** in 3 runs of 3. One rack, with two of five metadata voters, was restored from a cold backup. The metadata went on with four of five and forgot that rack's last run, so its orderly stop passed for evidence | `rack-goes-back` | Fixed in ba7de07. So a cluster that is rebooted with a voter missing now waits for it |
| **After `proceed-without`, the only copy of 50 confirmed messages was overwritten** and not set aside. Another time the returning node's old branch won, and 33 queues stopped for good. Two disks had been restored from orderly stops, and only the metadata had begun an era | `restored-majority-3`, seeds 14 and 102006 | Fixed in 93aca7b |
| A cluster that worked after `proceed-without` went down again when the missing node returned | `restored-majority-3`, seed 6 | Fixed; that seed passes at 6aa926a |
| Two queues never converged. Each had a healthy voter and a learner on one node, whose disk had gone back and then forward | `roulette-3`, seed 6 | Fixed in e66196c. The aimed `there-and-back` never reached that state, so `reconcile`'s own test guards it |
| While the metadata waited, `explain` named nobody, and both it and `status` advised `drover recover` | `proceed-3` | Fixed in cf5335f |
| The one current disk was called "old or damaged" for a moment, as it started | `restored-majority-7` | The message now goes by what the node answered |
| With two copies on old disks and every node live, the list of blocked queues says that "a majority of the copies is unreachable", and points to `drover recover`. The warning above it is right | `restored-majority-7` | The remedy now points to the warning. The reason is **still wrong** |
| With 49 set-aside directories on a node, `set-aside delete --all` deletes 32, and exits with 0 | `restored-majority-3`, seed 22 | It now says how many remain, and exits with 1 (2e0361d) |
| On a busy disk the scrub rested for minutes after each pass | `chaos`, seeds 113013 and 114020 | Fixed in c9d5e69 |
| `drover dev` left its marks in `/dev/shm` | | Fixed |

The two losses had one cause, a rule that two disks do not go back unnoticed together. The simulator had found it first, and was then told not to do that.
The documents called it a limit. Both scenes came from reading those two sentences, not from random faults: the 882 runs below found neither.

## The old failures

Each of the twelve scenes of `--set regressions` fails at 97d89e8, and passed 11 or 12 times of as many at ed06f08.

| scene | at 97d89e8 |
|---|---|
| `restored-disk` | Confirms without the only current copy after 30 s, and does not converge in 5 minutes once that is back |
| `restored-disk-no-timer` | Still down 5 minutes after the current disk is back |
| `early-boot`, `late-network` | 20 of 20 lost; 1 of 1 lost |
| `needless-waits`, `stalled-drain` | 2, 48 and 4 of 48 queues do not confirm within 20 s |
| `lonely-leader` | No change to the metadata through any of three connected voters |
| `broken-link` | 41 and 48 of 48 queues do not confirm within 20 s, and 2,227 nacks |
| `removed-node`, `stray-node` | The removed node is active again; the stray takes the name, and 25 copies |
| `delayed-drain` | 122 unflagged repeats |
| `corrected-clock` | A delay of 1 s has not ended after 20 s |

## Counts

At ed06f08, on 16 virtual machines of 8 cores, each running its own clusters for 13 minutes. Runs that were under way at the end are not counted; none had stood still for 3 minutes.

| | runs | confirmed | failed |
|---|---|---|---|
| black box, every set | 882 | 22,009,260 | 2, both the overwritten copy above. None lost, repeated or reordered a message |
| `drover-lab chaos`, on 3, 5 and 8 nodes | 144 | 9,250,978 | 2 for the scrub, and 1 for a bug of the lab, which could not back up a node that had no files yet |
| true power loss: 7 machines, with drains and undrains all the while | 13 cuts of one machine and 15 of all, some with boots 36 s late | 1,232,121 | none |

The power cuts dropped unsynced writes, and erased the marks. The load was `drover-lab load` from an eighth machine, at 2,000 a second on 316 queues.

The commits in between were checked on one busy machine:

| commit | runs | failed |
|---|---|---|
| 077bd07 | the 20 common scenes, and 5 of `late-mount` | none |
| 6aa926a | the 7 runs that had shown three of the findings | none |
| 0a4347e | the 8 waits, and 4 of `chaos` | 1, for `set-aside delete --all` |

The last pass was on 16 virtual machines again, with dfec92d as it stood before its rebase: it had the fix of ba7de07, but not a few unrelated commits that precede it now.
It lasted only 5 minutes, so a cluster that never converges would not have shown.

| | runs | confirmed | failed |
|---|---|---|---|
| black box, every set, with 14 each of `two-of-five` and `rack-goes-back` | 359 | 7,530,605 | none |
| `drover-lab chaos` | 55 | 2,814,601 | none |

The worst of its 200 timed events took 1.49 s.

## How long ordinary events take

Seconds from the last start until each of 48 queues has confirmed through the node that started last, under load: the median and the worst of three.
At ed06f08, on a virtual machine that ran two clusters at a time (`--set restarts`). The aim is 3 s. On another that ran eight, the worst of 480 was 1.53 s.

| | 3 nodes | 5 | 6 | 12 |
|---|---|---|---|---|
| all killed, one stays away | 1.33 (1.45) | 0.37 (1.15) | 0.46 (0.80) | 0.47 (0.66) |
| all lose power, all return | 0.30 (0.41) | 0.59 (0.62) | 0.61 (0.72) | 0.53 (0.58) |
| all lose power, some boot 35 s late | 0.55 (0.55) | 0.54 (0.60) | 0.67 (0.72) | 0.53 (0.66) |
| all stopped and rebooted, one stays away | 0.63 (0.76)\* | 0.60 (0.71) | 0.72 (0.92) | 0.51 (0.55) |
| all stopped, one stays away | 0.38 (0.41) | 0.37 (0.48) | 0.57 (0.58) | 0.43 (0.49) |
| one dead, another killed | 0.56 (0.82) | 0.39 (0.41) | 0.52 (0.59) | 0.24 (0.27) |
| one dead, another loses power | 0.61 (0.73)\* | 0.55 (0.78) | 0.32 (0.48) | 0.36 (0.42) |
| one dead, another stopped | 0.61 (0.78) | 0.50 (0.67) | 0.55 (0.59) | 0.50 (0.50) |
| one dead, another stopped and rebooted | 0.50 (0.64)\* | 0.49 (0.61) | 0.67 (0.69) | 0.42 (0.46) |
| two killed at once, one returns | 0.36 (0.69) | 0.41 (0.46) | 0.45 (0.45) | 0.42 (0.80) |

\* These wait for the dead node, and say so: with three metadata voters nothing else is safe. The time is from its start.
Since `rack-goes-back`, "all stopped and rebooted" waits at every size if the missing node is a metadata voter.

A node had been dead for 2 to 6 s when the other was stopped. If it dies less than about 2 s before the other loses power, their shared queues wait for it.

## What was not checked

- The times at thousands of queues, and with large backlogs.
- A machine whose memory goes back in time, and two copies of one disk that run at once.
- Mixed versions, and the limits on what a client may cost.

## The check of filling, leases and the new recovery

By someone who wrote none of those. Every set ran three times on one busy machine. There is also a new set, [the fills](../test/blackbox/README.md#the-fills).

    go run ./test/blackbox --set SET --seed SEED      every set; the seeds were 1000, then 2000 and 3000, then 5000
    go run ./test/blackbox --scene lost-metadata --runs 20 --seed 2019
    bin/drover-lab chaos --runs 8 --seed 11 --outage 40s
    go test ./test/sim -run 'TestSickDisks$' -seeds=0:2200

| commit | runs of the black box | confirmed | failed |
|---|---|---|---|
| 100aa77, its sets unchanged | 83 | 3,172,822 | 3, all the intended wait below |
| 1a529a6 and cb9a51e | 132 | 6,059,547 | 6: four for `drained`, one for that wait, and one for two lost disks |
| 88c02e0, after the last fixes | 92 | 4,153,684 | none, and nor did any of 5 runs of the lab |

No run lost or reordered a message, repeated one unflagged, or confirmed one falsely. Four of the fills also ran under the race detector.

| finding | scene | outcome |
|---|---|---|
| **`safe-to-stop` said yes beside a voter in mid-fill,** every time that it was asked. Such a voter helps to commit nothing | the hollow scenes | Fixed in 93eb499 |
| A drain ended while a third voter still called itself a learner, in 20 runs of 20. A follower that acknowledged a change late heard late that it was committed | `lost-metadata`, `recover` | Fixed in cb9a51e; then 0 of 20 |
| **`proceed-without` never reached a running disk that had lost its name,** so the advised command did not free its queue | `TestSickDisks`, seed 869 | Fixed in 7db996e |
| A disk was destroyed and another machine lost power before the repair. The queues waited, and named the command | `second-fault`, `many-storm`, `late-mount-5`, `two-voters`, the lab | Intended. The scenes' operator [now runs it](test-changes.md#from-5234f1b-on) |
| A node's disk was swapped twice in 1.2 s, and a second node was killed between. Two queues were left with four voters, two of them on those disks | `late-mount-3`, seed 3004 | [Fixed since](slow-routes-and-stuck-drains.md). The first disk had stopped 0.5 s before and still seemed alive, so it was not replaced by way of reserves |
| Another program fills a disk just before a burst that is larger than the log's spare files. That node stalls until somebody frees room | [two scenes of `sim`](test-changes.md#from-5234f1b-on) | [Fixed](tiny-disks.md) unless that program takes over 4 GiB, or half of a smaller disk, in an instant. Both scenes now pass on 40 seeds of 40 |
| With one copy gone, one in mid-fill and the third damaged, status advises both `salvage` and `recover`. `salvage` then says that the queue lacks a leader "not for want of a sound copy" | by hand | [Fixed](tiny-disks.md). Status and `salvage` now say that the majority comes first. `recover` and then `salvage` did bring the queue back |

One failure was the check's own: the first `hollow-voter` had gets compete with a reader that was judged as the only one.
Not checked: true power loss, and a rolling update on Kubernetes whose 30 s between pods end before a fill does.

## The check of anchors and waivers

At 41e75f5, by someone who wrote none of the product. The machine was overloaded throughout, so the times are noisy.
The promises, and the rule that judges each, are [as listed](../test/blackbox/README.md#the-promises-and-the-rule-that-judges-each). There are two new sets, `strains` and `anchors`.

| what | runs | confirmed | failed |
|---|---|---|---|
| `mistakes`, `waits`, `regressions`, `restarts`, `fills`, `rollbacks` and `common`, unchanged, from seed 1000 | 76 | 1,318,128 | none. The slowest ordinary restart took 1.16 s |
| `strains`, from seeds 1202, 1300 and 2201 | 10 | 806,974 | none |
| `anchors`, but for the two scenes without one, from seeds 1100, 1500 and 2100 | 20 | 314,217 | 2, both `current-disks-back` |
| `first-disk-no-anchor`, seeds 1400 to 1402 | 3 | | all. Five more runs were made to catch the hang, and cut short |
| `old-branch-no-anchor`, seeds 1500 and 1501 | 2 | | 1 |
| `drover-lab chaos`, seeds 7001 to 7006 | 6 | 520,091 | 1, seed 7005. A first try of that seed was cut short by the check's own time limit |

| finding | scene | outcome |
|---|---|---|
| **One old disk of five cost every queue.** The founder started first, on its first disk, with no anchor and only itself in `--join`. Four intact voters joined it, and set their metadata aside as diverged. Groups' numbers were used again, so **a new queue delivered another's messages** | `first-disk-no-anchor` | **Open** |
| In three of those runs a node's event loop then spun for good. Its own session and its own queue's leader answered each other within one turn | the same | [Fixed later](bugs/session-argues-with-a-forgetful-leader.md) |
| Where the real branch won, status stayed critical and named three working queues as unreachable. Both branches had had a leader in term 10 | `old-branch-no-anchor`, seed 1500 | **Open** |
| **Putting the current disks back does not end the wait, though status advises it.** The run on the old disk leaves a later mark, in memory and with peers, so the current disk counts as old too. `proceed-without` then lost nothing | `current-disks-back` | **Open** |
| The lab said that a node had not scrubbed its files, though status shows a pass just before the end. That node's clock had been 3,408 s ahead. `awaitScrub` probably took a pass with that date for its first, and no later one was after it | `chaos`, seed 7005 | **Open,** and probably the lab's error. The lab is unchanged |
| The Kubernetes example has a read-only root and no volume for the anchor, so it never has one | by reading | **Open** |

Outside `first-disk-no-anchor`, no run lost or reordered a message, repeated one unflagged, or confirmed one falsely. A one-way cut of a shared connection cost no nack, and 0.77 s at worst.

The first form of `full-followers` passed twice without making any leader withdraw, as a build that logged each withdrawal showed. The burst is now slowed on its way, and leaders withdrew six times in each of four runs. The scene itself cannot tell.
Not checked: true power loss, the `large` and `aimed` sets, and an ack's progress while the disks are still full.

**The page on rejoining,** read before any code, gave the shape of the argument but not all of it. It did not define a run or a position, never finished its example, and stated its invariant without the reason.
The second and fourth ways to cover a quorum could not be followed. It was untrue in three places: the floor is the latest log and not the longest; an operator is also needed when a voter has no room to fill;
and current disks that are put back do not end a wait. All are mended.

## The check of priorities, delays, hashing and mixed releases

At 2a438c3, by someone who wrote none of the product, on one overloaded machine. There are two new sets, [`features` and `releases`](../test/blackbox/README.md#the-features), and two new rules, `priority` and `early`.
A build that ignored priorities failed `priority` 536 times in one run.

| what | runs | confirmed | failed |
|---|---|---|---|
| every scene of the eleven older sets, once and unchanged | 110 | 5,442,098 | 3: both `current-disks-back`, and `half-links` |
| `features` but for its last two scenes, from seeds 806 and 900 | 16 | 1,423,029 | 1, `features-storm`, for `early` |
| `releases`, from seeds 600 and 606 | 12 | 934,755 | 1, `finalize-aimed`, for `early` |
| `delays-slow-election`; `delays-full-target` | 3; 1 | | all |
| `current-disks-back`, [following the advice](test-changes.md#from-41e75f5-to-2a438c3), on 3 nodes; on 9 | 10; 2 | 132,172 | 3; none. The first of the three ended only because the waiver was repeated by hand |
| `first-disk-no-anchor`, requiring the advice | 3 | 8,031 | none |

The older sets began at these seeds: `common` 410000, `anchors` 420000, `fills` 430000, `regressions` 431000, `rollbacks` 440000, `waits` 441000, `restarts` 442000, `mistakes` 450000, `strains` 451000, `aimed` 452000 and `large` 460005.
No run lost, misrouted or reordered a message, repeated one unflagged, or confirmed one falsely, and no node crashed.

| finding | scene | outcome |
|---|---|---|
| **Delayed messages come early after all copies restart:** by up to 9 ms in storms, and by 190 ms if the leader had been elected over slow links. Every clock was right. The leader records the median of wall clocks whose readings have travelled, and so are behind. The next leader then takes the outage for longer than it was | `delays-slow-election`; `features-storm`, seed 808; `finalize-aimed`, seed 611 | Passes since: see below |
| **One full queue holds up all messages of a delayed exchange,** while status says that health is ok. Only 1,023 messages may pass one that is refused, which the documents say of dead letters alone | `delays-full-target` | Passes since: see below |
| **One waiver does not always end the wait.** A queue that a client was declaring began to wait just after it, and did so until the same command was run again. A waiver reaches only the copies that exist at that moment | `current-disks-back-3`, seeds 420010 and 420014 | **Open** |
| With the two named nodes running, `proceed-without` says that starting them loses nothing | the same | **Open** |
| A one-way cut nacked three publishes to a queue that had just been deleted and declared again. The guarantees list that, but also say that broken links cause no nack | `half-links`, seed 451001 | **Open.** None of the six promises forbids it |
| A new node on an empty directory logged its start after 60.08 s, and its peers after 0.14 s | `delays-slow-election`, seed 1, before any fault | **Unexplained.** The worst of 3,968 starts afterwards took 0.27 s |

The first two were fixed meanwhile, after another independent reading. At 54b7357 every scene of `features` ran once more from seed 1008, and of `releases` all but `mixed-storm` from seed 703.
None of those 15 runs failed, with 991,291 confirmed, and nor did four more of `delays-slow-election`. The older sets were not repeated there.

One mistake was the check's own. The first `delays-slow-election` sent more than its slowed links could carry, and two runs of it were cut short.
Not checked: true power loss, stalled disks, full disks beside the new features, and how late a delayed message may be.

## The check after the last fixes

At eee0fda, by someone who wrote none of the product or of the scenes. This follows the rewrite of how spills gather their pieces, and the bounds for priorities and delays.
The runs shared eight cores of an overloaded machine, so no time is reported. The scenes and rules are unchanged.
The six promises and their rules are still [as listed](../test/blackbox/README.md#the-promises-and-the-rule-that-judges-each).

| what | first seed | runs | confirmed | failed |
|---|---|---|---|---|
| `features`, and five of its loaded scenes again | 510000; 520001 | 15 | 1,156,997 | none |
| `releases` | 511000 | 6 | 378,726 | none |
| `fills`; `stutter` twice more; `thaw` | 512000; 516000; 522000 | 12 | 598,387 | none |
| `common`; `bulk` twice more | 513000; 523000 | 22 | 568,512 | none |
| `deep-storm` twice; `deep-moves` | 514000; 521000 | 3 | 1,016,756 | none |
| `anchors` | 515000 | 13 | 174,815 | 1, `two-disks-one-name`, seed 515007 |
| `rollbacks`, but for those that did not fit | 517000 | 10 | 99,542 | none |
| `strains` | 519000 | 4 | 402,357 | none |
| `mistakes`; `regressions`; six of `waits` | 524000; 525000; 526000 | 29 | 251,992 | none |
| all | | 114 | 4,648,084 | 1 |

| promise | what was checked | violations |
|---|---|---|
| 1. A confirm means saved | `lost` 4,648,084 times, `foreign` 4,852,038 | none |
| 2. Confirm order, no gaps, repeats flagged | `order` 4,683,078, `gap` 3,508,170, `flag` 190,472, `priority` 298,782, `early` 443,942 | none |
| 3. No change costs a queue its majority | `available` 8,922, `drained` 30, `unsafe-change` 23 | none |
| 4. Never falsely confirmed | `false-confirm` 3,222 | none |
| 5. Convergence within 5 minutes | `members` 862, `residue` 172 | none |
| 6. An old or empty disk catches up first | `stale-answer` 676, `wait` 87, `diverged` 18 | none |

**The one failure is the scene's, and is open.** `forgetBesideMetadata` wants a copy of its queue that is no metadata voter, and here all three were voters.
So every machine rebooted while a voter stayed away, and the metadata waited for it, as promise 6 says. Status named it. The scene then asked for the list of queues, got 503, and stopped
before the messages were read. It was not run again. The scene should choose another queue in that case.

**No scene reaches the new bound on the memory of priorities and delays,** since its nodes have the whole machine's memory. So `features-aimed` also ran on builds with a bound of 24 and 16 KiB.
The first such run was ended by hand: the bound held the publishers of a queue that nobody reads, as documented, and the scene waited for them.
With nothing sent to that queue, seeds 518000 and 518001 passed, with 104,718 confirmed, and the bound was reached in both. These runs are not in the tables.

A first start took too many cores, and was stopped after a minute; the one run that had ended had passed, and all its seeds were played again. Three more runs were cut off at the end, and have no verdict.
Not checked: the sets `restarts` and `aimed`, most of `large`, and so the rules `mid-step` and `let-go`; true power loss; and stalled disks.
