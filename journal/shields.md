# Taking the shields out of the checks

A shield is a place where a check avoids a fault, or cuts it short, so that the system can pass. One hid the loss of 1,000 confirmed
messages: every check that restored an old disk brought the current one back within the 30 s for which the others would wait.
A shield may stay only if the promises themselves exclude the case.

## The lab and the black box

Listed by an independent check, from a reading of all of `test/blackbox` and `test/lab/chaos` and of the parts of the lab that they use.
An *outage* is 33, 39, 70 or 130 s in the black box, and up to 130 s in the lab.

### Removed

| where | the shield | now |
|---|---|---|
| black box, `old-disk` | The current disk stayed away for 21 s if the old one was copied in the same boot, "and L is waited for only 30 s". Otherwise for 39 s | An outage, for every kind of disk |
| `old-disk` | Moves were always paused, so no repair met an old disk | In half the runs |
| `blackout` | All nodes returned "well within the wait for witnesses": the last after at most 6 s, the others within 200 ms of each other | The last may stay away for an outage. The forgetful and the lagging node may boot an outage before the rest |
| `storm`, `bulk`, `routes` | One fault in twelve lasted 33 s, and none longer | One in eight lasts an outage |
| `storm` | After a blackout all nodes started within 300 ms of each other. No node restarted beside a dead one, but by chance. The cluster never stopped in good order | Three new faults |
| `second-fault`, the moves of the large scenes, the aimed scenes, `no-majority`, `no-metadata`, `cut-off`, `rolling` | Faults lasted 3 to 45 s | Each may last an outage |
| every scene | A kill kept the machine's memory, which is now evidence | At each heal, and in each crash, the mark is erased by the toss of a coin. An orderly stop may be followed by a reboot |
| old disks, in both | The copy was taken after a kill, or while the node ran | Also after an orderly stop, which leaves a disk that looks perfect |
| old disks, in both | One restore between two convergences, always of the latest copy | `roulette` restores any of many snapshots, again and again, amid other faults. `restored-majority` restores two disks of three |
| both | No cluster was smaller than 5 (lab) or 7 (black box), so none had three metadata voters | Both start from 3 |
| black box, flipped bits | A node whose running log was damaged "may choose to stop" | It may not |
| lab | A node with a full or stalled disk could exit | It may not |
| both | Set-aside files were deleted before any search of a retired node | Only in a run that damaged a log, or in which an operator accepted a loss. Otherwise they count as data left behind |
| lab | Faults were held for at most 12 s | One episode in six holds them for up to `--outage` |
| lab | A fault that destroys a disk struck alone | Half the time a second fault, which destroys nothing, strikes with it |
| lab, `everything` | All nodes started together | Some may start at once, and the others at the heal |
| lab, `amnesia` | The other nodes lived on, and remembered how far the forgetful one had got | Half the time all die |

### Kept

| where | what is left out | why |
|---|---|---|
| both | Losing two disks of a queue between two repairs, except in `restored-majority`, `recover` and `lost-metadata`. The lab also waits for a scrub after hidden damage | Promise 1: "unless a majority of those copies fail together" |
| black box, the aimed scenes | After a power cut of all the others, the victim is always started again | Promise 6 has them wait for a silent node. `awaited` and `proceed` judge that wait |
| the restarts | While a metadata voter is away, a reboot of all must wait and say so, instead of serving. With three voters, so must a reboot of one | The same: nothing can tell those disks from old ones. `rack-goes-back` is the counter-example |
| `blackout` | Moves are paused if `--repair-after` is a few seconds | It sets the trap: a repair would replace the lagging copy first. A third of the runs need no pause |
| `recover`, `lost-metadata` | Loss and order in the busy queues that were recovered | The operator accepted that |
| black box, rule `lost` | What was in the socket of an auto-ack consumer that broke | The application chose auto-ack |
| lab, rule `overtaken` | For a minute, a consumer that has left a connection which the broker may think open counts as two consumers | The broker cannot tell them from two applications |
| both, rule `false-confirm` | It is judged only where the check can be sure that no majority was in reach | That limits the judge, not the faults. A false confirm elsewhere shows as a loss |
| lab, `partial` | One node keeps all its links, and no other fault strikes | It times clients that have a route. `partition`, `link` and `one-way` have no such limit |
| lab, `terminate` | SIGKILL follows after 10 s | That is a further fault. The black box allows 90 s, and then fails the run |
| lab, drains | They leave five nodes in three racks, or as many as the run began with | A deeper drain is refused or shares racks. `overlap` and `surface` try that |
| `TestShortSet` | It has no outages | It is the part of `make chaos` that fits in `make test` |

### Still missing

- **True power loss.** Neither can drop the page cache of a killed process, so a "power cut" here keeps unsynced writes. The simulator drops them,
  and [the black-box check](black-box-check.md) did so on virtual machines.
- **A node that starts while it can read nothing at all.** The lab's `failing-reads` fails at most one read in 16 at a start.

## The simulator

### Removed

| the shield | now |
|---|---|
| An old disk was restored only if the wait for its witnesses could not end meanwhile. | Any other node may be away, for any time. `TestBlackout` aims at that. |
| Crashes were held off until the peers had saved their marks. | They come at any moment. |
| No disk went back after a halt, or while any node was full, scrapped or resting. | It may. |
| One disk was damaged at a time in the whole cluster, and one machine scrapped in a run. | The limit is for each group: fewer than a majority. |
| Only running nodes were copied, and a copy was at most 4 s old. | Also after an orderly stop, and up to 20 s old. |
| Outages lasted at most 30 s and were cut short by the heal; stalls 6 s; a late node 10 s. | Up to 150 s, past every timeout. |
| Added and removed in this round: two of a group of five never went back together. | They may. [It hid a loss](rejoining.md#four-of-five-is-not-enough-by-itself). |

### Kept

| what | why |
|---|---|
| A majority of a group's disks never fail together. | Promise 1 excludes it. |
| After the heal an operator proceeds without a scrapped machine that is awaited, and drains it. | Promise 6: nothing else may end that wait. |
| Publishers slow down tenfold during a long outage. | It bounds the cost of a seed, and spares no fault. |
