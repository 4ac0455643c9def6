# A wait ends by an answer or by a waiver

## The problem

The model of rejoining was sound, and the product still gave wrong answers. An outside check lost confirmed messages in two ways, and both were wrong
*inputs* to the model. A machine that came back with its volume unmounted counted as having lost its disk, so nobody waited for that disk. And a few failed
starts pushed a good run out of the bounded history, so a sound disk counted as old. "Replaced" had three sources and "lost" about six, and each changed the arithmetic of quorums.

## The options

1. **Mend each input.** A longer history, and more evidence before a disk counts as replaced. We rejected this without building it: no bound on the history is
   long enough, and nothing that a node can see tells an unmounted disk from a dead one.
2. **Delete the inputs.** A disk is given up only by an operator. What cannot be remembered is doubt, and not loss. This is what we built.

| | before | after |
|---|---|---|
| a replica's status | 6 phases, 4 levels of trust and 4 flags | one status of 7, with a table of transitions |
| levels of trust | 4 | 3: sound, doubted, old |
| what a disk remembers of its runs | a bounded history | two runs and two marks |
| ways for a disk to be given up | 3, and the operator | the operator |
| lines in `raft/rejoin` | 896 | 609, and 455 in the new `base/trust`, which were spread over `peer`, `multiraft` and `rejoin` |
| rules in the model of a group | 31 | 32 |

**So the states are far fewer, but the rules are not.** We had expected to lose a third of them. Each that we tried to drop had a counter-example, or an ordinary event that would wait.

## What now waits for an operator, and did not

- A power cut of all, after which one machine comes back with another disk or an empty one.
- A sole voter of the metadata that is in doubt, while an address in its `--join` is silent.
- A group in which no answer is sound, while a node that may once have held a copy is silent.

## What went wrong on the way

An independent run of the model against the first version found five ways to lose a committed entry. All five were in the one rule that we had thought simplest:
whom to ask when no member of a quorum is known to be sound. An answer from before the fence counted; a waiver of one node ended the search for the others; an erased member
counted as a failure; an excused node that was no voter could hold everything; and a disk that was replaced while it asked trusted an early answer.
Each is now a planted bug.

New inputs to the simulator (unmounted volumes, spares, failed starts, the founder's first disk) found four ways to wait for ever, and the black box a fifth: a waived node's return
stopped every queue again. The first cure for that passed 5,000 seeds, and the model showed that it lost entries. **Seeds do not replace the model.**

Status had never said why a follower waited, because the reason was not encoded in its report. That, and not the rules, was why operators saw no advice.

## The metadata's own past

Two faults were left open at first: the founder's first disk served alone if its `--join` named only itself, and two old disks could elect an old branch of the metadata
although one of them had left it. They are one fault. The disks, and the command lines, are exactly those of a power cut on the earlier day. No rule can tell the two apart from those.

| option | why not |
|---|---|
| A sole voter in doubt always waits for an operator. | It closes only the first, and no cluster of one would come back after a reboot. |
| A founder whose `--join` names only itself admits nobody. | That is how many people start a cluster. |
| The metadata's copies wait for every node that they know, and not only for its voters. | Any dead node would then stop the cluster after a power cut, and nodes that joined later are still unknown. |
| **The machine keeps one mark outside the data directory, across reboots.** | We chose this. It adds no rule to rejoining, since a mark that a disk has not reached already makes it old. |

It does not help when whole machines are restored. That is a backup of the cluster as it once was, and nothing inside it can know.
The storms of the simulator and the lab run without anchors, so that their old disks stay as hard to notice as before.

## Advice against a running node

A node answers for its queues only once the metadata has registered its start. While the metadata waited, such a node looked silent, status advised `proceed-without` for it, and that lost messages.
Our first cure was a refusal in the HTTP handler. It missed the seed that had prompted it, and the simulator could not see it, since its operator had a copy of the handler's logic.
The cure now is in the pure rules: a waiver does not apply to the missing answer of a node that is heard. The handler and the simulator call one function to turn names into disks.

## With the anchor gone too

An independent check restored the founder's first disk *and* deleted its anchor. The founder then served alone, as it must, but it also let the intact voters join
its empty branch, and gave their queues' IDs to new ones. That destroyed data which no restore had touched. Now no node joins a history that has forgotten it,
and a disk whose past another member can disprove is set aside. So the real cluster prevails when it starts.

## Two rules that we tried to delete

Neither prevents a wrong answer, and the model passes without them. Each stays because it spares an ordinary event its wait.

- Without the count of suspects, two rebooted copies beside a dead third wait for that third.
- Without the clause of `isShunned` about members that are unaware, every queue that has moved lately needs one more election after a power cut.
