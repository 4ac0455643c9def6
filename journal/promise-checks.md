# Runs of the promise check

[test/promises](../test/promises/PROMISES.md) lists what the brief and the documents promise, and judges each promise from a record of what clients sent and got back
while nodes failed. This page has every run, the failed ones too.

Each run but that of seed 54376 had 8 of a machine's 32 cores, which other work also used: the load average was between 50 and 1,000.

## Whole runs

| commit | seed | minutes | held | broken | not exercised | notes |
|---|---|---|---|---|---|---|
| c0b141e | 88991 | 7 | 62 | P2 P12 P16 P21 P22 | P61 P69 P70 | The list had 70 rows, and the check 26 acts. A full CI run shared the machine. |
| 7c34878 | 32077 | 13 | 85 | P1 P8 P28 P48 P49 P90 P91 P92 P93 P95 | none | The first with 95 rows. P21 held by luck, so the act `slow-consumers` was added. |
| a0cb991 | 1379 | 13 | 88 | P21 P80 P91 P95; wrongly also P3 P89 | P90 | The rule `late-purge` saw nothing. Mended, it finds losses in the records of seeds 101 and 32077, and none in this one. |
| a0d569b | 11893 | 12 | 90 | P12 P31 P80 P94; wrongly also P70 | none | Nothing was lost. |
| 3a5ed9a | 12702 | 13 | 95 | none | none | **P12 held by luck:** its bug was mended only by 47b1c88. **P31 and P94 held only because `metadata-recovery` had been eased.** |
| a1aa6af | 54376 | 12 | 92 | P31 P94; wrongly also P5 | none | **After the last fixes,** by a second checker, with the eased acts restored. All 48 acts were staged. It had 12 cores, and a full CI run shared the machine. |
| 7f1db28 | 86206 | 12 | 93 | P31 P94 | none | By a third checker. Both broke in `metadata-recovery`, as before. P94 also broke wrongly in `after-recovery`, whose rule [has since been mended](test-changes.md#two-faults-of-the-promise-check). Nothing was lost. |
| f97ff81 | 70727 | 17 | 99 | none | none | The first with features in combination: 99 rows and 58 acts. It came after the fix for the wait after a blackout. |
| 1469c76 | 87555 | 17 | 100 | none | none | 100 rows and 60 acts, all of which were staged. |
| 8c08065 | 6668364 | not noted | 99 | P35 | none | By a fourth checker. One node stopped in order, on a signal that the check had not sent. Other work on the machine sent a SIGTERM to a stale process number within seconds of that, which is the likely cause and is not proved. That act alone then held. **P24 held only because no act tried** [this](bugs/outage-elsewhere-counts-an-attempt.md) or [this](bugs/timeout-counts-outage.md). |
| 3dd5a69 | 7452 | 18 | 100 | none | none | Started by a developer, to catch regressions early. |
| 6a83c7e | 456875186 | 18 | 100 | none | none | **After the last fixes,** by a fifth checker, beside a full CI run. Its nodes name an `--anchor-dir`: [without one, P31 and P94 do not hold](bugs/restored-machine-keeps-its-receipt.md) after a blackout beside a dead node. |
| 58260c3 | 628498319 | 26 | 97 | P34 P74; wrongly also P16 | none | By a sixth checker, beside a full CI run. The whole machine stood still three times, once for 102 s. [See below.](#two-runs-on-a-starved-machine) |
| 58260c3 | 80807526 | not noted | 95 | P1 P2 P8 P83 P85 | none | By an independent tester, in two halves, on a starved machine. Two real bugs, both fixed: [salvage](bugs/salvage-gives-up-a-page-for-a-body.md) and [a peek](bugs/peek-cut-short.md). |
| 2fd16f6 | 702539987 | 27 | 103 | P31 P59 P70 P74 P99; wrongly also P16 P22 | P80 P81 P82 | The first with 113 rows and 68 acts. Other tests shared its cores, and it **was not played to its end.** P101 to P113 held. [See below.](#two-runs-on-a-starved-machine) |
| ae7e48a | 834321527 | 12 | 113 | none | none | By a seventh checker, beside a full CI run. All 68 acts were played to their end, and all 106 planted violations are caught in its record. Three fixes came after it. |
| 5f0343e | 337337802 | 14 | 113 | none | none | By an eighth checker, on a busy machine. One fix to expiry came after it, and one to `migrate` was undone. |
| 16b0e82 | 12953630 | | 112 | P4 | none | The shell that had started the check ended, and its SIGHUP woke a node that was meant to stay paused. |
| ca0f816 | 31006333 | 22 | 113 | none | none | By a ninth checker. P74 held, though that checker then [broke it by another scene](bugs/restart-makes-delays-late.md). |
| ac0a204 | 220885813 | 16 | 112 | P99 | none | Beside CI and other tests. One queue of `attended` was 22 s behind, where 20 are allowed. Its consumer, with a prefetch of 1, was served throughout, at 2 to 8 messages a second, and confirms took up to a third of a second. The load is the likely cause. |
| ce0d957 | 36214323 | 2 | | | | Stopped by us without a verdict, for one more fix. |
| acc69e8 | 619144013 | 11 | 113 | none | none | The final code, on 18 cores, beside CI. It was started by a developer, and the check itself was unchanged. |
| 0a47ee5 | 229833200 | 25, and 3 | 111 | P31 P94 | none | **The first with the default flags.** [See below.](#the-default-flags) It had six cores, which other tests shared. Two acts were cut short at 25 minutes, and broke nothing when they were played whole. |
| e70084b | 582075 | 20 | 129 | P31 P94 **P123** | none | The first whole run with 132 rows and 78 acts, by an independent check, with the default flags. All acts were played to their end. [See below.](#the-run-after-the-speed-work) |
| 1559d02 | 864941560 | 20 | 139 | P31 P94 | none | The first with 141 rows and 84 acts, by an independent check, with the default flags. All acts were played to their end. Eight fixes came after it. [See below.](#cells-zones-and-placement-groups) |
| ded0932 | 537760278 | 16 | 157 | P31 P94 | none | **After the last fixes.** The first with 159 rows and 93 acts, by an independent check, with the default flags. `backups` ended early, by a fault of the act. [See below.](#the-whole-run-at-ded0932) |
| 821b765 | 1314525097 | 8 | 157 | P31 P94 | none | On 32 quiet cores, with the default flags. It was started by a developer, and the check itself was unchanged. |
| f9cd1bc | 25817370 | 8 | 165 | P31 P94 | none | **After the last fixes.** The first with 167 rows and 99 acts, with the default flags. It was started by a developer. A first start ended at once, because pika was not installed. |
| d2106fa4 | 105508728 | 23 | 191 | P31 P94 | none | The first with 193 rows and 115 acts, by an independent check, with the default flags. All acts were played to their end. **Further fixes came after it.** [See below.](#the-whole-run-at-d2106fa4) |
| a353d82f | 20270 | 16 | 199 | P31 P94 **P59 P199** | P118 | The first with 204 rows and 120 acts, with the default flags, beside a run of CI. Two acts ended in errors. Those and P59's were played again at 9076e019, and held; the first failure was not traced. P199 broke again, by [an open bug](bugs/abandoned-bind-undoes-an-unbind.md). **Further fixes came after it.** |
| 3a7a764b | 31709 | 16 | 210 | P31 P94 | P66 P67 | **After the last fixes.** The first with 214 rows and 126 acts, with the default flags, beside a run of CI. `access` ended in an error, since `tcpdump` was missing. Played again with it, P66 and P67 held. P211 was judged on one node. Played again on three, **P211 broke,** at 3.54 times the limit. |
| 04c3a17b | 40901 | 16 | 211 | P31 P94 P211 | none | With the default flags, beside a run of CI. Two small fixes came after it. |
| 6f75ac73 | 50117 | 15 | 209 | P31 P94 P211 **P74 P99** | none | **The release,** with the default flags. It ran beside CI and the next row, at a load of about 700. Delays came 10 s late, and a consumer was over 20 s behind. Those three acts were played again with the same seed, and held. |
| 6f75ac73 | 50223 | 19 | 206 | P31 P94 P211 **P70 P74 P84 P99** | P174 | **With `--cells 3`,** at that load. For P84, the act ended `move-back` after 330 s. The 90 messages that never came were among the last 100, so they had probably yet to be moved. P70 was a certificate that was not yet shown. One act ended in an error: a login was refused 9 ms after its permission had been given. Those six acts were played again with the same seed, and held. |
| 6f75ac73 | 50331 | 15 | 210 | P211 **P59 P74** | P155 | **With `--name-anchors`,** at a load of about 250. For P59, the disks still took messages for most of the act's fixed wait, and the publisher was blocked 0.75 s after it. A token expired before its login, which ended one act. The replay of those acts had not ended when this was written. |

Where a verdict was wrong, [test-changes.md](test-changes.md#the-promise-check-is-extended) says why, and how the act was mended.
All 80 planted violations are caught in the record of seed 11893. So are the 12 that bear on the mended rules and on P96 to P100, in those of seeds 70727 and 210.

What was broken at c0b141e:

- **P2.** 215 times, a message for one queue was confirmed before an earlier one on its channel that went to several.
- **P12.** Once, a get passed a message that the same channel had given back.
- **P16.** Queues of 50 messages that had lost their majority were said to hold none.
- **P21.** After a freeze or a cut, a consumer held one message more than its prefetch.
- **P22.** When a single active consumer closed, the next got later messages before those that the first had held.

What was broken later:

- **P1, P8, P48, P49, P90 and P93 at 7c34878.** Every loss was a dead letter whose source had been deleted, or was due to a purge or a delete that outlived its connection.
- **P28 and P92 at 7c34878.** A return was dropped when its channel closed, and queues were founded on one voter.
- **P91 and P95, up to a0cb991.** Queues were deleted under a consumer whose node was frozen or cut off, and revoked users logged in beyond a cut.
- **P80 at a0cb991 and a0d569b.** After RabbitMQ was killed, the mover passed 8 messages that the restarted queue still held for its old consumer.
- **P12 at a0d569b.** After a waiver, a channel held one message under two tags, and giving back the older did nothing.
- **P31 and P94 at a0d569b.** After `recover --metadata` and a blackout, 27 of 31 queues waited for nodes that had been dead for 30 s. They had gone on at a0cb991.
  That wait is the cost of a fix, and is [an open bug](bugs/blackout-waits-for-long-dead-nodes.md). For a while the act drained those nodes first, which hid it. That has been undone.

What the run at a1aa6af found. It was made once.

- **P31 and P94 are really broken,** in `metadata-recovery`, by [the open bug](bugs/blackout-waits-for-long-dead-nodes.md). 27 of 31 queues waited after the blackout.
  Their 297 confirmed messages were never delivered, so they count neither as kept nor as lost. No other message was missing.
- **P94 was also called broken in `after-recovery`, by a fault of the act.** It starts two `recover` commands on purpose, and requires the first to exit with 0. The second won, and recovered all 57 queues.
  The first was rightly refused, and every queue then served. The act should require that one of the two succeeds.
- **P5 was called broken in `storm-recovered`, by a fault of the rule.** A drained node still had bodies in 40 files, all of them set aside after `recover` had given up its copies, and status reported them.
  That is the one exception that N5 allows, but `erased` does not apply it. The rule should excuse only copies that an operator gave up. The act ended at that wait, so the rest of its storm was not played.

`HELD` speaks only of these acts. Other bugs are open, and have tests of their own. The planted violations were not tried on this record.

### The default flags

Every run before `0a47ee5` gave each node an `--anchor-dir`, so it said nothing of a cluster that is started as the README shows. The default flags are now the check's default,
and `--name-anchors` is a second run. No row, rule or act was changed. Each node finds its default directory by `CACHE_DIRECTORY`, as under systemd, so nodes do not share one.

One act of 68 broke two rows. In `metadata-recovery`, four of nine nodes die for good, the metadata is recovered, and then the power fails before those four have been drained.

| row | what the record shows |
|---|---|
| P94 | 27 of 31 queues confirmed nothing through any node for 60 s. The status said that their copies wait for the four dead nodes. |
| P31 | 297 confirmed messages in those queues were not delivered before the act ended. The check counts them neither as kept nor as lost. |

This is [the known wait after a blackout beside a dead node](bugs/restored-machine-keeps-its-receipt.md#cost). As a control, the same act and seed were played with `--name-anchors`,
and P94 held. `metadata-runbook`, in which the dead nodes are drained before the power fails, broke nothing with the defaults, and neither did any storm.
So `make promises` fails until that wait is mended. The whole second run was not played this time.

### The run after the speed work

The run at e70084b had 8 cores, while CI used the others. The load average was between 35 and 280. For its last five minutes it shared its cores with the run of seed 909869. No row, rule, act or limit was changed.

- **P31 and P94** broke only in `metadata-recovery`, with the same figures as [above](#the-default-flags): 27 of 31 queues waited, with 297 confirmed messages that count neither as kept nor as lost.
- **P123 broke by a regression in e70084b itself.** A node listened on its AMQP port for all 10 s of its stop. That commit closes the ports only at a later look at the node's state, and a stopping node no longer looks.
  It had also taken the word "stopping" out of the manual, though not out of the row. Nothing was lost. 1205c17 mends it, and adds no test in Go, so the act `ports` is what guards that fix.

Four fixes came after e70084b: to `migrate` (83d1f19), to imports (ca635f8), to the order of deliveries (fd63eb4), and that one. Acts that bear on them were then played once each, on the same cores and with the default flags.

| commit | seed | acts | held | broken | not exercised | load average |
|---|---|---|---|---|---|---|
| 1205c17 | 909869 | `ports` `migrate-in` `migrate-out` `migrate-exact` `storm-3` `short-cuts` `workers-crash` | 50, with P123 | none | 82 | 30 to 280 |
| 1205c17 | 637397 | `imports` `import-binds` `get-after-crash` `polling` `thaw` `subscribers` `daily` `roll` | 46 | none | 86 | 20 to 35 |

**The whole check has not been run on 1205c17.** The acts broke nothing at e70084b that the first three fixes mend, so these runs show only that those did no harm.
The run with `--name-anchors` was not played, and the planted violations were not tried on these records.

### Two runs on a starved machine

Neither lost a message, and no broken promise was traced to a fault of Drover's. Neither is a clean result, so the check should be repeated on cores of its own.

At 58260c3:

- **P74.** All 96 late messages waited across the standstill of 102 s.
- **P34.** That standstill fell into the stop of one node. For 20 s after it the others logged standstills of up to 16 s, and the metadata had no leader. All 240 nacks came in those 20 s.
- **P16** broke by [a fault of the rule](test-changes.md#the-promise-check-tries-policies-imports-and-timeouts).

At 2fd16f6 the load average was near 400, and `dead-wide` took 1,062 s. The time limit cut six acts short. RabbitMQ did not start within two minutes, so neither act of `migrate` was staged.
The new act `imports` stopped early, since it asked a node that had not yet started again. That is mended.

- **P16 and P22** broke by [faults of their rules](test-changes.md#the-promise-check-tries-policies-imports-and-timeouts). With the mended rules, both hold in those records.
- **P31.** One queue of `dead-wide` had 19,000 messages at the end, and its last reader had acked all but 7,037 when its time was up. It got 2 a second for a minute, while other queues gave thousands, and later 800.
  Whether the queue or the starved client was slow in that minute **was not found out.**
- **P99.** Consumers of two connections fell behind. Those that we looked at were served all along, at 3 to 5 messages a second, so they had not stalled.
- **P70.** The act looks at a certificate a second after its last signal. One node logged its reload 2 s after that look.
- **P59.** The publisher had under a fifth of its rate, and was told that it was blocked within 4 s after the act's wait of 8 s had ended.
- **P74.** 838 messages were 10 to 14 s late, nearly all in `deep-features`, just after a drain. That **was not traced,** and the shortage of CPU is only the likely cause.
  A later run of `deep-features` and `storm-features` had none late of 18,682. Nor had 120 simulated runs of drains, half of them after a blackout, any of 106,773 that was 2 s late.

## Runs of the first list

The list began with 70 rows and 26 acts. That first check, unchanged, has no rule for P61, P69 and P70.

| commit | seed | held | broken |
|---|---|---|---|
| 7f1db28 | 32181 | 67 | none |
| 7f1db28 | 21000 | 66 | P59 |
| 7f1db28 | 52697 | 67 | none |

P2, P12, P15, P16, P21 and P22 held in all three. P59 broke by the timing of the act `full`, which requires `connection.blocked` within 8 s of a disk having under 25 MiB free.
On the busy machine its publisher had half its rate, and the log freed room four times, so it was still confirmed 7.4 s into that wait. It was told 1.9 s after its last confirm, and nothing was nacked.
The act is unchanged, and was not played again.

A sixth checker played it three more times. The runs overlapped one another on the same 8 cores, which other tests also used.

| commit | seed | held | broken | of P2, P12, P15, P16, P21 and P22 |
|---|---|---|---|---|
| c61ed04 | 1029857457 | 65 | P16 P59 | All held but P16. |
| f2c8017 | 440333465 | 63 | P3 P59; wrongly also P14 P22 | All held but P22. |
| c76f406 | 1054599813 | 67 | none | All held. The machine was quieter by then. |

- **P59** broke by that same timing. The publisher had a fifth of its rate. At c61ed04 it was told 0.6 s after the wait had ended, and at f2c8017 its publishes were still being confirmed then. Nothing was nacked.
- **P16 at c61ed04.** A queue was purged, took 4 messages, and lost its majority within 2 s. Two declares then said 0, after an earlier one had said 4. Without a majority the answer is the count last reported,
  and the queue had been empty for a moment after the purge. The rule leaves that moment out of its bounds, so the answer fits the documents. The record cannot prove that a report was made just then, and the rule is unchanged.
- **P22 at f2c8017.** In all four cases one channel got the messages in the right order, by their delivery tags. The packet capture had missed the earlier ones, which is [the fault](test-changes.md#the-promise-check-tries-policies-imports-and-timeouts) that is mended in the newer check.
- **P14 at f2c8017.** A first delivery reached a client that was closing 0.11 s before another client acked its flagged repeat. The first was only read later, and the rule goes by the time of reading. The newer check has that fault too.
- **P3 at f2c8017.** The act opened 1,035 connections to one node at once, and gave each handshake 4 s. About 6,500 handshakes ran out of time, so 823 queues confirmed nothing for that probe.
  That node also nacked 84 publishes of other clients, and no request for the status was answered in time for a minute. The shortage of CPU is the likely cause, and **that is not proved.**

## Runs of some acts

These were made while the acts for P61, P69, P70 and P71 to P100 were being written, or to look again at one finding.

| commit | seed | acts | broken | notes |
|---|---|---|---|---|
| c0b141e | 1 | `rot` | none | |
| c0b141e | 101 | the 18 new ones | P1 P8 P22 P28 P90 P91 P93 P94 P95; wrongly also P3 P31 P74 P82 P83 P84 | See below. |
| f5190a6 | 102 | `storm-3` `storm-8` `changes-1` `thaw` `short-cuts` `counts` | P1 P8 P21 P28 P48 P49 P90 P93 | Every loss was a dead letter of a deleted source, or due to a late delete. P2, P16 and P22 now held. |
| f5190a6 | 103 | `daily` `back-up` `after-recovery` `deep-features` | none | With the mended staging. |
| a0cb991 | 104 | `slow-consumers` | P21 | |
| a0d569b | 105 | `storm-recovered` `unanswered` `slow-consumers` `revoked-beyond-cut` | none | |
| 416284f | 106 | `metadata-recovery` `rotation` `waivers-features` | P12 P31 P94 | As with seed 11893, and before `metadata-recovery` was changed. |
| 416284f | 107 | `metadata-recovery` `rotation` | none | After it was changed. |
| 47b1c88 | 108, 109 | `waivers-features` `migrate-in` `slow-consumers` | none | |
| 45f5c7a | 110 | `migrate-in` `migrate-out` `waivers` `back-up` `founding` `after-recovery` `given-up` `full` | none | |
| 1eece31 | 4711 | `storm-recovered` `waivers-features` `metadata-recovery` `back-up` | wrongly P5 | Reported by another check. A removed node kept copies that `recover` had given up, which N5 allows and the rule `erased` does not. |
| c671408 | 111 | `roll` `back-up` `metadata-recovery` `metadata-runbook` | P31 P94 | With the eased acts restored. Only `metadata-recovery` broke anything, by [the open bug](bugs/blackout-waits-for-long-dead-nodes.md). |
| 7f1db28 | 54376 | `salvage-stays` | none | The old rule `erased` calls P5 broken in this record. |
| 7f1db28 | 201 | `storm-combined` | wrongly P1 P2 P10 P25 | [Faults of the new act](test-changes.md#two-faults-of-the-promise-check). |
| 7f1db28 | 202 | `moves-combined` `storm-large` | none | |
| 7f1db28 | 203 | `attended` | wrongly P99 | A fault of the new act. |
| 08a04fb | 204, 205 | `attended` `changes-combined`; `deep-combined` | none | |
| 098fc17 | 206, 208 | `storm-combined` `storm-large`; `growing` | none | |
| 098fc17 | 207 | `flaky` `flaky-combined` | wrongly P96 | One message was dropped [as RabbitMQ drops it](test-changes.md#two-faults-of-the-promise-check). |
| 7f1db28 | 210 | `temporary` `died-later` | P31 P100 | These acts keep three bugs that [the audit of limits](limits-audit.md) found. |
| f97ff81 | 210 | `temporary` | none | |
| 58260c3 | 301 | the seven first acts for P101 to P113 | P109 | Twelve publishes waited for 16 s, exactly while the whole machine stood still. The check now notes such times. |
| 7f1db28 | 301 | the same | P1 P2 P10 P24 P25 P40 P96 P101 to P104, P106 P107, P109 to P113 | From before the fixes, to show that the acts can fail. P108 held, so the act `polling` was added. |
| 7f1db28 | 302 | `blameless` `polling` `subscribers` | P1 P106, P108 to P111 | |
| 858eb14 | 302 | `imports` | P105 | Its bug came after 7f1db28, and has been fixed. So each of the 13 new rows has been seen to break. |
| f2c8017 | 303 | `imports` | none | With its staging mended. |
| 231f423 | 1018367448 | all eight for P101 to P113 | none | They took two and a half minutes. |

The 16 violations that were planted for P101 to P113 are caught in the record of seed 702539987, each at one place.

Seed 101 showed these bugs: a recovery of the metadata erased 200 of 200 messages; dead letters went with their source; a delete ran after its connection had ended;
a return was dropped when its channel closed; queues expired under a frozen consumer, and during a restart; and revoked users logged in beyond a cut.

Six of its verdicts were taken for faults of the new acts, which were changed before they were first committed. That of P31 was a real bug, and its act [has been restored](test-changes.md#the-promise-check-is-extended).

| | what was wrong |
|---|---|
| P3 | The judge was not told which queues had been recovered. Those rightly have one voter at first. |
| P31 | The act restored a backup, did not sync it, and cut the power 3 s later. That wrecked every backlog. The runbook did not say to sync either. |
| P74 | Messages counted as late that came due after the act had stopped their consumer. |
| P82 | The power was cut within a second of the mover's last acks, which are not confirmed. Those 48 messages came back at the source, and none was lost. |
| P83 | A peek in the middle of a change of leader showed the right first 343 of 1,000. Only a peek at rest must now show all that were asked for. |
| P84 | The act deleted the policy that gave the source its dead-letter exchange. `move-back` then leaves the letters where they are, which the documents did not say. |

## The seventh promise, and the guards

An independent check added P114 to P132 and ten acts, for what is promised since v0.3.0. Workers without confirms also run in every storm and in the acts `changes-*`.
The new acts are light: by their loads they add about half a minute to a whole run on 8 cores. That is an estimate, since no whole run was made.

A result has an identity of its own and names its job, so the old rules for phantoms and repeats apply to it too. Giving it the job's identity was simpler,
but a result may repeat, and those rules would have had to skip its queue. A job counts as kept if its result reached every queue that it was for,
if the last reader still found the job, or if the last result was nacked. A worker's own ack proves nothing.

All runs had the default flags and six cores, which they shared with each other and with other tests. The load average was between 50 and 150.

| commit | seed | acts | broken | notes |
|---|---|---|---|---|
| f494f3e | 522744196 | `migrate-in` `migrate-out` `roll` `imports` `policies` `daily` `small-tools` `timeouts` `blameless` `subscribers` `operator` `full` | P1 P111 | The check was unchanged. Both come from one delete over AMQP, whose meaning has changed. See below. |
| f494f3e | 558663903 | | | The witness did not build, so nothing was played. |
| f494f3e | 41598342 | `storm-3`, the four `workers-*` | none | |
| f494f3e | 216626088 | `storm-combined` `held` `leases` `ports` `vhost-settings` `migrate-exact` `subscribers` `small-tools` | P124 | Nothing was lost. See below. |
| 95912fb | 402329997 | `storm-8` `storm-recovered` `storm-timeouts` `daily` `timeouts` `vhost-settings` | none | |
| 95912fb | 368780160 | `migrate-exact` | none | With a wait of 11 s that has since been taken out again. |
| 95912fb | 19269630 | `changes-1` `changes-combined` `storm-features` `storm-large` | none | |
| 6107610 | 618020568 | `storm-3`, the four `workers-*`, `held` `leases` `ports` `vhost-settings` `migrate-exact` `imports` `policies` `full` `subscribers` `small-tools` `blameless` | none | `migrate-exact` still had that wait. |
| 6107610 | 365467134 | `import-binds` | **P1 P104** | 497 confirmed messages were lost, by [an open bug](bugs/import-binds-before-it-raises-a-limit.md). |
| 6107610 | 232626729 | `import-binds`, with a limit that was high from the start | none | A control. |
| 8ea7032 | 27410635 | `migrate-exact` `migrate-in` `migrate-out` `roll` `operator` | none | Without that wait. |
| 4debcfc | 175308705 | the four `workers-*` | P114 P115 P116 | To show that the rules can fail. It lost 2,162 jobs without the results' queue, 1,387 without the metadata, and 61 on full disks. It lost none in `workers-crash`. |
| 4debcfc | 467963312 | `storm-3` `held` `leases` `ports` `small-tools` `subscribers` | P114 P119 P121 P122 P123 P129 P130; wrongly also P96 P104 | It lost 517 jobs in the storm. Two acts stopped at a command that it lacks. `held` then left a queue of dead letters unread, which is mended. |
| 4debcfc | 402299850 | `import-binds` | none | 323 messages reached the queue during the import, and all were kept. **So that loss is a regression.** |

The 29 new planted violations are caught, each at three places. P117, P118, P120, P125 to P128, P131, P132 and the rule `work-crash` have been seen to break only that way.

P124 broke for two reasons:

- **A run of `migrate` towards RabbitMQ called an empty quorum queue full,** just after it had been emptied. That was a real fault, and a863513 mends it. Until then the act waited 11 s for RabbitMQ's statistics.
- **Moved messages passed those that a quorum queue at Drover already had.** The runbook says that they all rank first, so the act was wrong. It now requires exactly that order.

### Rows and acts that were changed

| | change | reason |
|---|---|---|
| P111 | The delete that must be refused while a message is held now goes over HTTP and through the command, at every node. The message must then still be there, and a delete over AMQP must be refused once it is ready. | Issue 45 decided that over AMQP the two flags mean what they do in RabbitMQ. So P111 is narrower than it was, and P130 holds the new behaviour. |
| P24, P107 | A developer gave the queues with the trait `faithful` a delivery limit of 10^9. That stands. `timeouts` now also gives a message back to such a queue, and requires that the count shows. | An untyped queue shows its count only under a limit, and without the edit `attempts` could not have failed. No act comes near that limit. Nothing would have noticed if the header had gone. |
| P83 | The queues at which `daily` peeks have that limit too. | They had lost the header, so half of `peek-trace` could no longer fail. |
| P30, P59 | Only their sources point to the new rows. Their words, rules and acts are unchanged. | Neither is superseded. A nack exists only with confirms, and the consumer in `full` never published. P115, P116 and P118 cover the other cases. |

No act depended on an ack that passes a blocked publish or counts after 2 s, on interim policies, or on a `move-back` that passes other messages. `imports` passes unchanged under the hold.

### The replaced tests of upgrades

These were judged by reading the changes. They were not run.

- **The tests of cluster version 1** went with that version, rightly. But `expectOrderingRefused` showed on real nodes that new features are refused before finalizing, and nothing does that for version 3.
  `post` in `changes_test.go` accepts an import whether it is refused or not. Only unit tests require those refusals.
- **`TestUpgradeFromThePreviousRelease`** is stricter. Its faults and limits are the same, and the metadata's hashes must now agree too. It skips itself if the previous binary is missing, where it failed before. CI accepts that skip.
- **The fixtures** are stricter: they are written by the real release, on clusters, and one in the middle of a drain. They no longer have a cluster of one node, and their longest delay is one year, where it was ten.
- **Order within each delay** is all that P75 promises. The reader still checks every message, its header and the total.
- **`TestUpgrade`** has only new names.

`post` has since been made to require the refusal, and a fixture of one node with a delay of ten years has been added.

## Cells, zones and placement groups

An independent check added P133 to P141, six acts and the option `--cells`. P91 and P100 now name P135 as their one exception, since a dead subscriber's queue is meant to end after 10 s.
Their rules and acts are unchanged, and P136 holds that exception to its bounds. A cluster is no longer at rest while a node lists two copies of one queue.

**The whole run at 1559d02** had 8 cores, beside CI, at a load average of 70 to 275. P31 and P94 broke only in `metadata-recovery`, with [the same figures as before](#the-default-flags):
27 of 31 queues waited after the blackout, with 297 confirmed messages that count neither as kept nor as lost.
On so few cores no node chose several cells by itself, so in that run only the act `cells` had them.

These are all the other runs. The first five had three cores, which they shared with each other and with other work.

| commit | seed | cells | acts | held | broken | notes |
|---|---|---|---|---|---|---|
| 65980e6 | 553485696 | default | `cells` `subscriber-lease` `targets` `zone` `lossy` `groups` | 38 | wrongly P140 | See below. `subscriber-lease` ended in an error, because the new act cancelled its own consumer. |
| 65980e6 | 265506965 | 3 | `subscriber-lease` `storm-3` `changes-1` `targets` `operator` `spare` `recover` `flips-apart` `deleted-files` | 63 | none | |
| 65980e6 | 48965852 | default | `lossy` `subscriber-lease` | 11 | wrongly P140 | With a fifth of the packets dropped each way. A subscriber's queue went after 10.6 to 11.6 s. |
| 65980e6 | 723498959 | default | `lossy` `flaky` | 27 | none | The first in which packets were dropped on arrival. |
| dcc3eb0 | 349862964 | 3 | `full` `workers-full` `returning` `sick-disks` `rot` `wreck` `back-up` `given-up` `died-later` | 31 | none | |
| a42a1a0 | 442799800 | 3 | `storm-8` `storm-3` `changes-2` `storm-features` `storm-combined` `zone` `thaw` `workers-crash` `cells` `targets` `short-cuts` `waivers` `get-after-crash` `after-recovery` `unmounted` `workers-full` `full` `groups` `deep-combined` | 64 | none | After seven of the eight fixes. It had 8 cores, which it shared with the end of the whole run. |
| a42a1a0 | 240892070 | default | `zone` `targets` `died-later` `full` `workers-full` `workers-metadata` `metadata-runbook` `spare` `growing` `recover` | 49 | none | |
| 3a25de0 | 110949616 | default | `unmounted` `given-up` `zone` `died-later` | 31 | **P139** | After the eighth, 3b15896. See below. |

**P139 broke in one of the five runs of `zone`, and that is open.** With one zone away, n6, n5 and n3 rebooted or lost power in turn. The act goes on as soon as every queue confirms and a declare succeeds,
so each fault came about half a second after the last machine had started. After the third, the metadata had no leader, and 32 queues confirmed nothing for 45 s. All went on 2 s after the zone returned.
The copies waited for n4, which was dead and still had the fifth vote, since only four nodes were left. By its log n5 had not finished rejoining when n3 failed, so two voters were in doubt together.
The runbook promises this for "any one machine", and does not say how long to wait before the next. The act was neither changed nor played again. Whether 3b15896 plays a part was not tried.

**The check had never really lost a packet.** `lossy` found no warning, and my first guess was that a tenth was too little. But with a fifth dropped each way, the slowest confirm took 48 ms.
The firewall dropped packets on their way out, where TCP is told and sends them again at once. They are now dropped on arrival. The warning then came, and the slowest confirm took 0.8 s.
`flaky` and `flaky-combined` use the same rule, so their earlier runs say little about loss, and they are now harsher. No limit was changed.

The 15 new planted violations are caught, each at one place, in the records above. The older ones were not tried again. The rules `subscriber-holds-nobody`, `zone-lost`, `zone-serves` and `lossy-served` have none of their own.

**The whole check has not been run after 1559d02,** nor with `--cells 3`, nor with `--name-anchors`.

## Repeats, transactions, keys, backups and tokens

An independent check added P142 to P159 and nine acts. They also cover convoys, a drain's room and a dead zone's vote. Side by side they take under three minutes on seven cores.
No older row, rule, act or limit was changed. P5 never allowed the exception for room that the documents have now dropped, and P157 is the first row whose act fills the disks during a drain.
The runbook behind P139 now says to restart the next machine once the queues serve, which is what `zone` always did.

The ordinary rules take a dropped repeat for a loss, and a message that passes a paused one for a gap. Exceptions to them could have weakened older rows, so the new applications record events of their own and have their own rules.
They use pika without the packet capture. A delivery is recorded after it came, and a settlement before it is sent, so a slow client can hide an overlap or a short pause but cannot invent one.
`key-exclusive` leaves out the deliveries that the queue may have taken back, as the guarantee does. `key-order` requires the ack of a key's earlier messages whatever has failed.

These runs had seven cores, which other work shared, at a load average of 130 to 260.

| commit | seed | acts | broken | notes |
|---|---|---|---|---|
| aacc98b | 666939171 | all new ones but `lost-site` | none | |
| aacc98b | 348186974 | the same | none | The binary also logged each step of a convoy. In the 2 s before each of the six faults, convoys took 33 to 639 steps, with 2 to 6 queues each on average. |
| aacc98b | 525477568 | `backups` `lost-site` | none | |
| ec4f5b1 | 876086107 | all nine | none | All 34 new planted violations are caught in this record, each at three places. Every new rule has one. |
| ec4f5b1 | 271649841 | all nine | none | With `--cells 3`. |
| 220f831 | 17452199 | `room` `seats` | P157 P158 | A control, on the code before these fixes. The drain still waited with `no_room` after 300 s, and one zone had three votes. |
| 220f831 | 925029470 | `seats` | P158 P159 | The control again, with the act made stricter. |
| ec4f5b1 | 102340993 | `seats` | none | With the stricter act. |

The first control should have broken P159 too. `seats` had drawn the second zone at random, and took the one with two votes. It now takes the one with the most. A planted violation would not have shown that.

The evidence is thinnest in these places. In the first run only 11 of 2,235 commits lost their connection before the answer. `crash-blames` is tried twice in a run, and `room` makes one drain.
Convoys stay far below their 32 queues.

### The whole run at ded0932

It had 12 cores, on a machine whose load average was between 18 and 260. P31 and P94 broke only in `metadata-recovery`, with [the same figures as before](#the-default-flags).
After the blackout, 27 of 31 queues waited for the four dead nodes, with 297 confirmed messages that count neither as kept nor as lost. P139 held in its one play.

**`backups` ended in an error before its three restores.** It connected to a node 0.13 s after `undrain`, and was refused. A node promises to listen only once it is ready, and the act had not waited for that.
So in this run P151 and P152, and the restores of P153, rest on `lost-site` alone. The five acts that share that step now wait for `/readyz`, with the bound that `ports` has, and a node that misses it breaks P123.
Their faults, workloads and other limits are the same. Nobody but its author has checked that change.

| commit | seed | acts | held | broken | notes |
|---|---|---|---|---|---|
| 29efab3 | 737097647 | 19 older ones, among them `zone`, `groups` and `storm-combined` | 74 | none | Before the whole run. |
| ded0932 | 537760278 | `backups` `lost-site` `repeats` `commits` `keys` | 28 | none | The five mended acts, played once, with the binary and the seed of the whole run. All were played to their end. |

Of the 34 new planted violations, 28 are caught in the whole run's record. The other six need the missing restores, and are caught in the last run's.
The older ones were not tried again. The whole check was not run with `--name-anchors` or `--cells 3`.

## The bugs of v0.4.0

The last run before v0.4.0 broke only P31 and P94, and independent checks then found dozens of losses in that release. The storms had used each feature, but the losses lay where two features meet,
or in an operator's command. Rows P168 to P193 and 16 acts were added for those kinds, by a checker who wrote none of the fixes.

Most of the new acts are short scenes, each in a vhost of its own, that compare an outcome with the promised one. The other option was to teach the witness and the judge each combination,
so that the storms would play them. That would find more, but there was no time for it, and it needs exceptions in the older rules. **So these rows guard against the return of known bugs, and search for no new ones.**
Each scene follows the case that first showed its bug.

| commit | seeds | what the new rules did |
|---|---|---|
| e20a5c5b (v0.4.0) | 3026428878, 106785087, 2203316946, 1887614271, 258678805, 725923929 | Each of them broke. |
| 1480d4e3 | 28201456, 2027912085, 1528313395, 992316470, 300669300 | Each held, but for the faults of the acts below. |
| 5c5df8fc | 384311884 | `edges` held, with `timeout-blames` mended. |

Four faults of the new acts showed in those runs. One gave `backup` a flag that it lacks, and one lacked an import. `sign-on` expected a node to start with a `#` inside a value, and the node rightly refuses that file.
`timeout-blames` read 12 messages without settling any, and saw the counts 1 to 12. That looked like a new bug. But a blamed message is now alone on its channel, as the manual says, so the same message timed out 12 times.

These kinds have no act yet: a delete with `if-empty` that races with a commit, a doubled prefetch, drains of links that end early, restored voters that were drained, wrong answers after a salvage,
most faults of a bucket, the accounts of memory, and the console.

### Older acts and the changed behaviour

Nineteen older acts that the fixes bear on were played unchanged on 1480d4e3, with seed 3265430340. Only P124 broke, in `migrate-exact`: a move to RabbitMQ now fails a queue that drops its head there.
The act now first requires that refusal, with every message still at the source. It then gives `--allow-eviction`, and requires all that it did before.

The fix that replicates non-durable queues had narrowed P135 and its act to exclusive queues. That follows the manual, but it left no act that kills the node of a subscriber's non-durable queue under a publisher.
`non-durable-serves` does that now, with the old limit of 20 s. P109 no longer says that such a queue moves at a stop; its rule is the same.

Another 29 older acts were played on 5c5df8fc. With seed 165025543, P31 and P94 broke in `metadata-recovery`, as they always have.
With seed 3253130961, **P2, P13, P71 and P72 broke in `storm-mixed`, wrongly.** An AMQP 1.0 message without a priority now ranks as 4, as the standard and the manual say, and the judge still ranked it as 0.
With only that number changed, the same record breaks nothing. Nobody but their author has checked this change or the one to `migrate-exact`.

### The whole run at d2106fa4

It had 8 cores of a busy machine. P31 and P94 broke only in `metadata-recovery`, with [the same figures as before](#the-default-flags): after the blackout, 27 of 31 queues confirmed nothing for 60 s,
and 297 confirmed messages were not delivered. That is the product's [open wait beside a dead node](blackouts-beside-a-dead-node.md).

The 15 new planted violations are caught in its record. The older ones were not tried again, and the whole check was not run with `--name-anchors` or `--cells 3`.

Twelve commits changed the product while it ran. Fifteen acts that bear on them, among them `storm-mixed`, `unanswered`, `restores` and `migrate-out`, were then played on 87413eaa with seed 1201671385.
They exercised 77 rows, and broke none.

## The fixes after a7a97e49

Rows P194 to P204 have 19 rules, in five new acts and two older ones. They are short scenes again, by a checker who wrote none of those fixes, and they too only guard against the return of known bugs.

| commit | seeds | what the new rules did |
|---|---|---|
| a7a97e49 | 1840327770, 650028812, 191088531 | Each of them broke. |
| 87235325 | 1706628915, 1758228719 | The 17 that were written by then held, but for the faults of the acts below. |
| a8af6bea, with [one more fix](bugs/old-disk-forgets-an-unreported-move.md) | 258787715 | Each held. The five new planted violations are caught. |

Two scenes were wrong at first. `unawaited-result` held on the old build too, because on three nodes the outage also stopped the job's ack. Its jobs now keep their majority.
`refusal-charges` hung on both builds: a closed vhost blocks a publisher with confirms, and refuses only a commit. Its worker now commits, as the one that found the bug did.

Twenty-eight older acts that the changed behaviour bears on were played unchanged on 87235325, with the seeds 494319282 and 283222686. They cover permissions, attempts, gets over HTTP, imports, restores, subscribers and `migrate`.
None broke, and no rule was changed. No older act has a policymaker, or a retry loop in a full vhost.

These kinds have no act yet: a vhost's loan, an island's exclusive queue beside its namesake, moves of queues with one copy, clocks that drift, `migrate --follow` beside a node that hangs,
a dead subscriber's full queue, an ack of AMQP 1.0 behind a result that a full queue refuses, the order of restored retries, and headers that a library cannot read.

## The fixes after 7f600c36

Rows P205 to P214 have 13 rules, in six new acts of under a minute each. A checker who wrote none of those fixes made them, and they only guard against the return of known bugs.

| commit | seeds | what the new rules did |
|---|---|---|
| 7f600c36 | 7, 8 | Each of them broke. |
| 4de03a4b | 7 | Each held. |
| 2d0112f1 | 8, and 9 with `--cells 3 --name-anchors` | Each held. The five new planted violations are caught. |

**`letters-bounded` was first played on three nodes, and broke there on 4de03a4b in four runs of four:** the vhost stored 3.01 to 3.11 times its limit, and 4.66 times on 7f600c36.
[Each node counts only its own letters](bugs/letters-fill-the-disks.md). limits.md says that several nodes can pass the limit, but names only publishers. The act now has one node with one cell, and the same bound: 3.00 times, and 3.56 to 4.89 on 7f600c36.
It also hung at first on both builds, since a limit that was set early blocked its own publisher. `orphan-large` could not be staged with three cells, so it has an act with one.

Thirty older acts were played: 17 on 4de03a4b with seed 3, and 14 on 2d0112f1 with seed 10, of which `second-tries` was in both. None broke, and no row was changed. But these rows say more than the manual:

- **P194 is broken after five minutes,** and its act is over in seconds. A worker without its permission was charged from then on, and after 311 s all five jobs were in the quarantine, as compatibility.md says.
  In a closed vhost, two of five had left their queue after 327 s, and were not in the quarantine. In a shorter scene such a letter arrived there once the limit was lifted.
- **P20** calls a length limit exact. The results of a deleted source and a restore may pass it, as P195 and P210 demand of the first.

These kinds have no act yet: a deleted queue's fences, reboots with wrong clocks, an unattended queue in a vhost with limits, a move between two Drovers beside a TTL, and all that needs cluster version 3.

## The reproductions of the known bugs

Each bug that was known before these fixes came with scenes: scripts, not kept in this repository, that stage it on real processes. An independent check played them once each on 8a24d8d,
on 8 cores, while a full CI run shared the machine. Those that hunt a race are meant to be played three times, so one pass is weak evidence there.

| scenes about | passed | notes |
|---|---|---|
| lost messages | 46 of 46 | |
| wrong answers, outages and security | 45 of 45 | The late join of a wiped disk could not be staged at first, and passed when it was played again. |
| controls, which are the same without the fault | 76 of 78 | See below. |

- **The control with a long cut failed,** as it does on c0b141e: 20 of 40 messages seemed to come again unflagged. The scene is wrong. Its cut leaks in one direction, and it does not look at when a message arrived.
  In six runs that did look, every unflagged delivery came before the second consumer had subscribed. With a cut in both directions it passed three times of three, and the scene with the short cut twice of twice.
- **The control of the late join could not be staged,** twice. The scene blocks the connections that a node has dialled, and since two nodes share one, that node had dialled none. It passed once on c0b141e.
- Dead letters that grow made a vhost store 8 MiB under a limit of 2 MiB. The scene allows five times the limit, and [several nodes can pass the bound together](bugs/letters-fill-the-disks.md).

The other groups were not played: random storms, power cuts, overload, large backlogs and ordinary applications.

### Played again

Each was played once, by a developer, on a busy machine.

| commit | scenes about | passed | notes |
|---|---|---|---|
| 57976e6 | lost messages, wrong answers, outages, security and their controls | 167 of 169 | Beside 32,000 consumers with a global prefetch, a bystander waited 2.2 s, and 2 s are allowed. Three more runs gave 1.3 to 1.6 s, and `16b2880` 1.3 to 1.5 s, so the margin is thin on both. One scene could not be staged, and passed [with its staging mended](test-changes.md#the-fixes-for-what-the-testers-found). |
| 3dd5a69 | power cuts, old, damaged and full disks, hostile clients, random storms | 91 of 96 | Five storms ended with queues that waited. [load-scenes](load-scenes.md) says why. |
| 379a45d | lost messages, wrong answers, outages, security and their controls | 167 of 169 | The advice during a wait could not be staged as written, as before. The control of overload, which wants 12 cores to itself, shared 11 with a CI run, and took 34 s where 10 are allowed. It was not played again. |
| 37202d1 | power cuts, old, damaged and full disks, hostile clients | 71 of 72 | One run with damage ended with queues that waited, by [a real bug](bugs/one-file-costs-the-identity.md). |

## Idle queues

An independent check added the act `idle`, and P260 to P262, before idle queues were stored in a new way. It ran on c9d9ed9e, on two cores, and broke nothing:

| seed | | seconds | notes |
|---|---|---|---|
| 1 | one cell | 269 | Twelve planted violations were caught in this record. |
| 2 | `--cells 3` | 179 | |
| 3 | one cell | 211 | The act's final form. |

In the first run a few idle followers stayed one entry behind their leaders for 54 s and 47 s after a drain with faults. P53 allows five minutes. The act now waits for them after each idle time, and not before.
With all clients stopped, such a lag ended after 26 to 46 s. That fits the audit of groups, which takes far longer on a node with many more copies. It was not traced, nor tried on such a node.

The act leaves out purges, deletes, auto-delete and exclusive queues, policies, transactions and AMQP 1.0. It cannot see whether a queue really slept.
