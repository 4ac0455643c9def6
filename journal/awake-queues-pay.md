# A queue that is awake pays for its memory

## The problem

Shelves let the catalog admit three times as many queues, at 4 KiB for a copy. That was meant to suffice with all of them in use. [One broadcast showed that it does not](bugs/broadcast-wakes-more-than-memory-holds.md).
All figures are from three nodes of 512 MiB on four shared cores, with 21,000 offline MQTT sessions and 120 notices. The alarm starts at 333 MiB of live heap.

| when | live heap |
|---|---|
| all asleep | 50 to 85 MiB |
| all awake, with 6 messages each | 275 MiB |
| all awake, with 32 messages each | 365 MiB, of which tails are 92 |

## The options

| option | result |
|---|---|
| Admit fewer queues | Not tried. It gives up what shelves were for, and a tail of 250 messages would still not fit. |
| Make a copy smaller | Not tried. The 9 KiB lie in some twenty allocations, none over 1.5 KiB, and the tails would remain. |
| Hold the publisher with a `Defer`, as for a full disk | A `Defer` is an entry. It wakes the queue, and its polls keep it awake. |
| Hold wide publishes at their gateway, by its own node's account | It needs no message. But a gateway cannot tell a sleeping queue from one in use, so a broadcast to busy queues would slow down for nothing. |
| An account of a third of the limit, judged by each leader alone | Built first. It held 250 to 290 MiB. After 41 and 57 notices, in two runs, one node drifted to 350 while the others stayed at 260, and raised the alarm. Its extra copies were followers' copies, which it cannot put to sleep. |
| **A quarter, seats counted at three times their state, and a word from crowded followers** | Chosen. It held 190 to 260 MiB through 106 notices, with 415 MiB resident. The other vhost's longest wait was 1.5 s, and mostly under 0.5. |

The last three changes were made together, so we do not know what each gains by itself. A simulated follower that leads nothing has all 300 queues awake without the word, and under 150 with it.

## What was built

[The manual](../docs/internals/sleeping-queues.md#when-too-many-are-awake) has the steps. Some points were not obvious.

- **To wait is not enough.** Queues that got a notice each second were never idle for 5 s, and their rhythm asked for more. So the first step is to board sooner, and the wait only keeps the wakes from outrunning that.
- **A lease kept a queue awake for 1.5 s after each entry.** It matters only for a delivery that is held or was taken back, so a crowded queue without either does not wait for it.
- **A seat may be larger while memory is short.** A queue with a few hundred messages in memory could never board, although awake it takes several times as much.
- **The line keeps no commands.** A woken leader greets those who have asked, and the usual check for a gap has them send again.
- **A follower applies late.** Its word first followed only an entry, and a burst had woken everything before the first was applied. It now follows a wake too.

## What it costs, and what is left

A pass over all queues wakes and boards most of them, at about 2,500 a second on those cores. Each notice takes its own pass, since the account of fan-out lets one such notice in at a time. To send a publisher's waiting notices together would divide that cost.

Some queues never board: those with over 4 MiB of backlog each, or on a full disk. At first no request waited for more than 5 s, so such queues still woke until the alarm. From 14/8 of the account a publish now waits until its gateway nacks it.
That bound is so high that all the queues which the catalog admits fit under it, if they are in use and shallow. It was tried only in a simulation.
A gateway that has guessed the wrong leader first asks without its commands. The seat cannot tell that from a consumer, and wakes after 5 s.

A node that was killed during the notices, and started after them, stayed under 230 MiB. A cluster of v0.7.0 that had raised the alarm recovered as it was rolled: once two nodes ran this release, no alarm was left.
