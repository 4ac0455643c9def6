# A backup as a consistent cut

## The problem

A backup had each queue at its own moment, and checked only that no dead letter had passed between those. A worker without transactions made it lack about 100 of 2,000 jobs, with their results.
Its hold also lasted while messages were copied, which stopped commits for up to 20 s.

## Options

| option | verdict |
|---|---|
| Keep each queue's messages from two passes | Not built. It misses a message that arrives and leaves between the two, and so covers only a pipeline of one step. |
| Hold deliveries in place of acks | Not built. Prefetched jobs go on being acknowledged, for any length of time. |
| A first snapshot, and all that arrives until a later moment | Not built. It holds nobody, but has a transaction's job beside its result, and every letter in flow twice. |
| Hold acks while each leader sends two snapshots | Built, and replaced. See below. |
| **Hold acks while each leader freezes two states, and fetch those afterwards** | Chosen. |

Safety rests on the replicated counts, as before. The hold and the kept entries only let the check succeed.

## Figures

Three nodes, the load and the command shared three cores of a busy machine, so these show only the size of each effect. Every queue had a consumer and traffic.

| | 1,000 queues, five backups | 20,000 queues, with the cores saturated |
|---|---|---|
| v0.4.0, which holds nothing here | 0.30 to 0.32 s; longest stall 27 to 46 ms | not run |
| snapshots under the hold | 0.45 to 0.54 s; longest stall 48 to 83 ms | The marks alone took 4 s. It had not ended after 146 s. |
| states frozen under the hold | not run | Held for 0.6 to 1.7 s. In each of three passes, 9 to 918 queues failed the check. |
| the same, keeping recent entries | 0.69 to 0.83 s in three backups, on a busier machine; longest stall 62 to 73 ms | Held for 1.4 and 1.7 s, once each. Complete in 20 and 22 s. |

## Wrong guesses

- That snapshots are quick enough to take under the hold. Each costs a round with the followers, and those waited for overloaded loops. A leader can show afterwards that it led.
- That entries last until they are read. With seconds between the release and the last read, some queue had always freed one, and its next snapshot then failed the check.
- That a busy queue can be released as soon as it has given its snapshot. Nothing is lost that way, but its next letters reach a target that has yet to give its own. The seeded comparison of restores found that in 14 of 94 seeds.
