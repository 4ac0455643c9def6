# Where we stand

As of 2027-01-09. `e20a5c5b` (v0.4.0) is the latest release, and all work since has gone to bugs. Fixes that change an entry wait for cluster version 4, which is not released.
[The index](bugs/README.md) lists every bug, the README's [known issues](../README.md#known-issues) the open ones, and [verdicts](verdicts.md) what became of all that v0.4.0 admitted.
[The figures](../docs/performance.md) list the targets for speed that are missed. The branches `drain4` and `million4-blackout` were never merged.

**Fixes breed bugs here.** Nearly every group of fixes was broken by its first independent check, and several of those finds were new losses. Two fixes and half of a third were taken back.

## Open, worst first

**Losses**

1. `migrate --follow` moves messages under the old TTL of [a queue that was declared anew](bugs/follow-keeps-a-redeclared-queues-ttl.md), until its next comparison. **That race has no test yet.**
2. [A later queue takes a policy that RabbitMQ skips](bugs/later-queue-takes-a-skipped-policy.md), and [an import takes a misspelt route in arguments](bugs/import-takes-a-misspelt-route-in-arguments.md). Neither was attempted.
3. [Retries from before an upgrade have no age](bugs/old-retries-have-no-age.md). [An island confirms for a namesake](bugs/island-confirms-for-a-namesake.md).
4. By reading: a commit whose source is deleted and whose target is full loses job and result. A delete that overtakes a commit's question to the metadata drops its result (0 of 708 tries). Wrong clocks after a blackout can end a TTL early.

**Security and wrong answers**

5. [An older route passes a topic permission](bugs/older-route-passes-a-topic-permission.md), and so does one that a policy or another user has made. A policymaker's policies pass its permissions, and a passive declare needs none. Only the first has a test. Then come the README's other ways for one user to hold up others.
6. [A wide commit is not atomic](bugs/wide-commit-is-not-atomic.md), [a delete can hide that a job went back](bugs/delete-hides-that-a-job-went-back.md), and [a restore reorders paused messages](bugs/restore-reorders-paused-messages.md).
7. The README's smaller wrong answers of restore, `migrate` and `move-back`. A second `republish` adds unflagged copies, and has no test.

**Stalls**

8. Retry loops stop in a full vhost, and on full disks. [The cure for the disks was taken back](loans.md#spills-on-a-full-disk), and that scene has no test of its own. Nor has a worker that republishes a whole backlog there.
9. [A blackout beside a dead node](bugs/blackout-beside-a-dead-node.md), which still breaks P31 and P94. Then the README's other waits.

## Not yet checked by anybody else

- The second fixes of drains, of AMQP 1.0 at a limit and of its priorities, of topic permissions, and of a poller on full disks.
- The last commits: no charge for a commit without room, the roll's wait for a warning, a queue that is declared anew during a move, and `--into` with another route. The promise check ran before them.
- The console, nodes that gain cells, and policies and deletions during cuts.
- Tests that changed after [the review](test-changes.md): those of a commit's deleted source and of hopeless commits, `testCutOver`, `TestAPausedRetryHoldsUpNoOtherQueue`, and in the promise check `migrate-exact` and the judge's default priority.

## Seeds that fail, outside CI's range

None is traced. Each commit changes a seed's course.

| storm | seed | near | what |
|---|---|---|---|
| `Lifetimes` | 1249, 1459 | `184caa40` | A consumer that never reads holds its node's account for deliveries, and never times out. v0.4.0 passed 1,200 seeds. |
| `UpgradeFromThird` | 1222 | `184caa40` | Sessions hold unused grants of that account in turn. |
| `Keys` | 17, 133 | `1480d4e3` | One key's pauses take all of the 300 s. It was 0 of 330 seeds before, and 1 of 240 after. |
| `Upgrade` | 127 | `cded33a4` | A get finds a promoted queue empty. |

## Leads

Each is by reading, or was seen once. [Verdicts](verdicts.md) has the older ones.

- After a blackout in mid-drain on 48 starved nodes, 10,000 queues elected no leader for 120 s. That was v0.4.0.
- In ten drains of a rack at that size, with dead and paused nodes, all ended in 66 to 74 s. But queues with a majority waited 20 s or more, on overloaded cores.
- Over AMQP 1.0, a result on another session than its job can be rejected at a limit, where v0.4.0 waited.
- A restored `drop-head` queue keeps its excess only until the next publish. A repeated restore can refill a released queue that was deleted since, and bring back a removed limit.
- `migrate` reports a deletion at the source only in the run that sees it. An import does not read its result back.
- Each new leader lends disk room again. Status advises consuming when all messages are dead letters.
- `upgrade finalize` also waits for unrelated moves. A dead subscriber's `reject-publish` queue may nack a broadcast for minutes. An auto-delete queue whose declarer dies before it consumes stays for good.
- A brief outage of its node still deletes a queue with one copy whose target has been given up.
- Clocks at different rates, real systemd, Docker and Kubernetes were not tried.

## The checks

| check of | found | of those, losses | fixed | open |
|---|---|---|---|---|
| v0.4.0, by 158 scripts | | | 156 scripts | 2 stalls |
| v0.4.0's core | 1 | 1 | the loss | a stall in its place |
| v0.4.0's clients | 8 | 3 | 8 | |
| v0.4.0's tools | 5 | 4 | 5 | |
| the fixes for applications | 8 | 3 | 7 | 1 loss, and parts of a stall and a wrong answer |
| the fixes of backups and `migrate` | 11 | 6 | 11 | |
| the fixes of drains and guards | 6 | 0 | 6 | part of a guard |
| the fixes of limits | 2 | 0 | 1 | 1 stall |
| the second fixes | 4 | 4 | 4 | part of a loss |

The scripts ran twice as a whole, last at `d11fb487`. [The promise check](promise-checks.md) held 191 of 193 rows at `d2106fa4`. The earlier black-box scenes were not run.

## CI

All of these runs shared the machine with other work.

| commit | seconds | result |
|---|---|---|
| `e20a5c5b` | 1,017 | passed |
| `893e53ce` | 1,012 | failed: the index of bugs, a rule of the model without its counter-example, and a dead node's drain that was refused |
| `6669138e` | 972 | failed: the last two of those, and [a delete on full disks](loans.md#spills-on-a-full-disk) |
| `d11fb487` | 762 | failed: two reworded rows of the manual, and [a race in the roll](bugs/roll-refused-by-a-passing-warning.md) |
| `0ad59c5b` | 895 | passed |
