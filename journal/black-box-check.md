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
