# Runs of the promise check

[test/promises](../test/promises/PROMISES.md) lists what the brief and the documents promise, and judges each promise from a record of what clients sent and got back
while nodes failed. This page has every run, the failed ones too.

Each run had 8 of a machine's 32 cores, which other work also used: the load average was between 50 and 250.

## Whole runs

| commit | seed | minutes | held | broken | not exercised | notes |
|---|---|---|---|---|---|---|
| c0b141e | 88991 | 7 | 62 | P2 P12 P16 P21 P22 | P61 P69 P70 | The list had 70 rows, and the check 26 acts. A full CI run shared the machine. |

What was broken at c0b141e:

- **P2.** 215 times, a message for one queue was confirmed before an earlier one on its channel that went to several.
- **P12.** Once, a get passed a message that the same channel had given back.
- **P16.** Queues of 50 messages that had lost their majority were said to hold none.
- **P21.** After a freeze or a cut, a consumer held one message more than its prefetch.
- **P22.** When a single active consumer closed, the next got later messages before those that the first had held.

## Runs of some acts

These were made while the acts for P61, P69, P70 and P71 to P95 were being written, or to look again at one finding.

| commit | seed | acts | broken | notes |
|---|---|---|---|---|
| c0b141e | 1 | `rot` | none | |
| c0b141e | 101 | the 18 new ones | P1 P8 P22 P28 P90 P91 P93 P94 P95; wrongly also P3 P31 P74 P82 P83 P84 | See below. |
| f5190a6 | 102 | `storm-3` `storm-8` `changes-1` `thaw` `short-cuts` `counts` | P1 P8 P21 P28 P48 P49 P90 P93 | Every loss was a dead letter of a deleted source, or due to a late delete. P2, P16 and P22 now held. |
| f5190a6 | 103 | `daily` `back-up` `after-recovery` `deep-features` | none | With the mended staging. |

Seed 101 showed these bugs: a recovery of the metadata erased 200 of 200 messages; dead letters went with their source; a delete ran after its connection had ended;
a return was dropped when its channel closed; queues expired under a frozen consumer, and during a restart; and revoked users logged in beyond a cut.

Six of its verdicts were faults of the new acts, which were mended before they were first committed:

| | what was wrong |
|---|---|
| P3 | The judge was not told which queues had been recovered. Those rightly have one voter at first. |
| P31 | The act restored a backup, did not sync it, and cut the power 3 s later. That wrecked every backlog. The runbook did not say to sync either. |
| P74 | Messages counted as late that came due after the act had stopped their consumer. |
| P82 | The power was cut within a second of the mover's last acks, which are not confirmed. Those 48 messages came back at the source, and none was lost. |
| P83 | A peek in the middle of a change of leader showed the right first 343 of 1,000. Only a peek at rest must now show all that were asked for. |
| P84 | The act deleted the policy that gave the source its dead-letter exchange. `move-back` then leaves the letters where they are, which the documents did not say. |
