# Where we stand

As of 2027-01-05, just after v0.2.0. No known fault loses a confirmed message while a majority of its copies is sound. **Rare stalls remain, and most targets for latency are missed.**

## Done

- **The main job** on 48 machines takes 14 to 20 s, where it took 32 to 47, with a lower p99. Without a backlog it takes under 4 s. See [performance.md](../docs/performance.md).
- [Recovery](answer-or-waiver.md) with one status, [copies with holes](holes.md), a planner that [makes room](making-room.md), [one scheduler](scheduler.md) and [one back-off](thousand-nodes-down.md).
- Releases, and [upgrades](upgrades.md) that can be taken back. `make upgrade-test` passes from v0.1.0 to v0.2.0.
- [Priorities, delays](priorities-and-delays.md), the hash exchange, `drover migrate` and [daily work](daily-work.md) in the console. [Logins](logins.md), [policies](policies.md) and [ordinary applications](ordinary-applications.md).

Independent checks with real clients made 138 runs at `2a438c3`, and 114 at `eee0fda`, the last with 4.6 million confirms and no violation. A reading of the new features found twelve faults, and an attack on the defences three.
Four power cuts on real machines lost nothing. Of 205,800 seeds of the five ordinary storms, 5 failed, all by stalling.

## Open faults

[The last batches](last-seeds.md#the-last-batches) has the seeds.

1. The metadata can stay without a leader when it has lost disks, and a voter that it needs restarts with an outdated configuration. This is first in line.
2. On disks with almost no room, 4 of 30,400 accepted drains did not finish, and 3 of 4,950 `Cramped` seeds did not come to rest.
3. A queue that is being declared during a `proceed-without` may need the command again. So `current-disks-back-3` fails in about a third of its runs.
4. A copy that catches up by a snapshot can free the only sound copy of a message that is damaged on both others. Its test is skipped.
5. While one target of a delayed exchange has no majority or no room, the exchange's other messages wait.
6. A founder whose first disk is restored, whose anchor is gone, and whose `--join` names only itself, serves alone until the others start.
7. **`TestMigrateWithRabbitMQ` failed in our last two runs of `.ci/run`,** in the cases that kill RabbitMQ. Each time one of RabbitMQ's quorum queues, declared seconds before, showed no messages afterwards.
   As a target it also confirmed nothing more, and a new connection did not help, so that change to the mover (`13f7be7`) was a wrong guess, and was taken back. As a source, its messages did not arrive. We suspect that RabbitMQ 4.0.5
   loses such a queue, but have not shown it, so the mover is not cleared. The test is unchanged.

## Missed

| | target | measured |
|---|---|---|
| the headline's p99 | 1.5 times steady | 3.3, 2.1 and 1.53 times |
| converged after the thaw | 10 s | 4.2, 4.8 and 23 s |
| one machine: a rack; its p99 | 2 s; 1.5 times steady | 3.0 to 3.2 s; 4 to 5 times, and **worse than at `5234f1b`**. [The metadata leader's loop](headline-tail.md#on-one-machine) is the bottleneck |
| 100,000 queues; 6 GB of backlog | 10 s; 5 s | 28 to 31 s; 9 to 12 s, with a p99 of up to 725 ms |
| beside spills; beside a backlog that is consumed | twice steady | 14 to 20 times; 4 to 6 times. Not traced at this commit |
| CPU for a message; saturated throughput | half; 1.8 times | unchanged, after [six designs](fewer-packets.md); unchanged |
| 1,000 nodes: a drain; back after overload | 10 s; 30 s | 26.5 s; 47 s |
| ten million delays: p99 of lateness | 1 s | 1.3 s |
| `drover migrate`, 5 GB | as fast as RabbitMQ delivers, 21 s | 47 s |
| bystanders under attack | 1 s | 1.3 s beside messages of 128 MiB; 1.5 s beside an import of 250,000 policies; 7 s for a login beside 4,000 guessers over TLS at its address |
| `make roll NODES=48 QUEUES=12000` | passes | **failed twice** on a quiet machine, after 62 s for all its rolls. We did not keep the reason, which is probably the limit of 500 ms |
| rules of recovery | fewer than 31 | 32 |

## Left

- Not measured: `deep-rack` at 300 GB, and beside a raw copy; twice the load that a cluster can hold; 200 nodes held to one core; one publisher on an idle cluster; a roll of 48 nodes between releases; RabbitMQ beside this commit.
- Not run on the last code: a million seeds, the full model, 200 fault runs, the soak, and `release/check.sh`. Terraform's provider could not be fetched.
- Nobody else has checked what followed `eee0fda`: the metadata's handovers, the version in answers, and a race in the log's disposal of files.
- Anchors are in the simulator's scenes, but not in the model.

## Noticed

- One fresh node took 60 s to log its first line, once in thousands of starts.
- `make upgrade-test` twice had a delivery wait 515 and 610 ms, against its limit of 500. Celery 5.5 once lost track of a task in a drain, on an overloaded machine. A console test at 100,000 queues once saw 4,952 nacks. None is traced.
- At 1,000 nodes the metadata's leader twice lost touch with many nodes during a drain, and 68,863 publishes were nacked in the warm-up.
- The scene `two-disks-one-name` aborts if its queue's copies are all on the metadata's voters (seed 515007).
- The simulator judges the order within each priority. Only the black box and the unit tests compare priorities.
- Two fresh readers explained a publish, a move and a rejoin correctly. They still find the fence's conditions hard, the reserves, and the detector's four words for "rarer".
