# A commit is atomic, or it fails

**The problem.** An [atomic commit](atomic-commits.md) had seven ways to become an ordinary one, and `tx.commit-ok` was the same for each. Three of them [repeated a result](bugs/late-commit-repeats-its-result.md),
[lost an ack](bugs/commit-ok-before-the-ack-is-saved.md) or [left a part](bugs/cells-end-a-transactions-atomicity.md) in plain use.

**The design.** The path is chosen once, before anything is sent, and only the source's answer gives `tx.commit-ok`.

| way out | now |
|---|---|
| No delivery seemed to have a queue | "Had no effect". |
| The source proved deleted | The commit starts over without it. We first refused, since a fence may have given the job to another worker just before the delete. That avoided [a rare repeat](bugs/delete-hides-that-a-job-went-back.md), and caused [a loss in plain use](bugs/cancel-before-commit-loses-jobs-and-results.md). |
| No result had a route | The source gets a command without results. |
| A message named its origin | It is passed on like any other, in its stored form. |
| The addresses made it too large | It gives the names once, in [an address book](bugs/wide-commit-is-not-atomic.md). Under version 3 it takes two steps, as in the next row. We first refused, since the client cannot know the bindings. Such a job [could never be done](bugs/wide-commit-never-succeeds.md). |
| It was too large as it was sent | It still takes two steps, by a bound that follows only `--memory-limit`. |
| The cluster has version 2 | The same two steps, with a `Settle` and a `Skip` for the second. To refuse would stop every transactional worker during an upgrade from v0.3.0. |

## A target that is deleted before the commit

| option | verdict |
|---|---|
| Have the queue expect the message from its publish on | A commit is named by its first delivery, which may not be settled yet. An idle transaction would also hold room for ever. |
| Fail every commit that has an unroutable result | An event that nobody subscribes to is ordinary. |
| Route at the publish, as RabbitMQ does | The manual promises the bindings of the commit's moment. |
| Note the queues at the publish, and compare at the commit | Chosen (`broker/scout.go`). It asks the metadata about a queue that is addressed by name, that the node has no record of, or that the commit did not reach. |

At first the scout trusted the node's cached record, which [failed commits without need](bugs/commit-fails-for-a-queue-deleted-long-before.md). It now asks at the publish, and takes an answer within half a second for the state that the publish met.
A publish has no answer of its own, so a delete that overtakes this question counts as the earlier of the two. After a later answer, or none, a missing queue fails the commit.
Exclusive and auto-delete queues are left out. They drop their stored messages too when their client goes, and each subscriber that left would otherwise close a worker's channel.

## Limits judge a commit whole

Our first idea for [`max-stored-bytes`](bugs/commit-passes-max-stored-bytes.md) was only to keep counting the vetted messages. A commit that needs more than the room left would then wait for ever on its own count, since nobody can consume what is not stored.
For the same reason [the addresses](bugs/commit-to-a-fanout-exhausts-memory.md) have an account of their own, and are not charged to the one for which the commit's letters wait.
