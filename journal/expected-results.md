# Who knows whether a commit's messages can still arrive

**The problem.** An [atomic commit](atomic-commits.md) asks its targets first, and its messages arrive three entries later. A target kept a bare count of them, which ended after one to two minutes.
So the source and a timer both decided whether a message could still come. When they disagreed, [a delete with `if-empty` dropped it](bugs/if-empty-drops-a-committed-message.md).
The count was also too rough to reserve room: sixteen commits left 160 messages in a limit of 10.

**The design.** A target records each commit that it expects, with its messages and bytes. Only the source knows when that is over.

| question | chosen | not chosen, and why |
|---|---|---|
| What names a commit? | Its first delivery. The source already refuses a commit whose delivery the session does not hold, and a fence takes a dead gateway's deliveries back | A number from the gateway. The source would have to remember each commit that it has disowned, and to know when it may forget that. |
| Who asks the source? | The target's leader, about any commit that it has expected for 2 to 4 s | Whoever is held up. That is a delete, a publish, a commit, a move and an expiry, each with its own wait, and an expectation that holds nobody up would leak. |
| What does the source answer? | "Undecided" while the delivery is held. Otherwise it waits until its cursor for that target has passed all that it then held | To abort a commit that is slow would fail commits that only wait for disk space. To wait for all cursors would hang on another target that is down. A marker in the line of letters would have to be hidden from backups, salvage and the counts. |
| How does an expectation end? | By its last message, or by a `Withdraw` from the gateway or the leader | By the fence of the gateway's session with the target. The commit may have been saved all the same. |
| Is every commit expected? | Yes | At first a queue that lately had no limit was not asked about messages that are not mandatory, to save an entry. We thought that the first release had the same race with a delete. [It did not](bugs/delete-drops-a-commits-result.md). |

The timer that remains only says when to ask. A late, repeated or lost question or `Withdraw` does no harm, since the source's answer is final.

## What we found on the way

- *We had thought that reserved room would refuse commits that fast consumers have room for.* It does not, if their credit is set against all that is expected. A queue with keys gets no such allowance, since its consumers may not be able to take the messages.
- *A reservation can deadlock.* A dead letter from the same source may be ahead of the result that has the last room. At first an empty queue took that letter, and exceeded its limit by one. Results now have [their own line](bugs/stuck-letter-keeps-results.md) (`TestAResultPassesADeadLetterThatWaitsForItsRoom`).
- *`x-expires` had the same loss.* A queue for delays has a TTL just short of its expiry. A result that came late found it gone, and its job was acked. Such a queue now expires later by as long as the result took.
  To count an arrival as a use would let steady commits keep an unused queue for ever, and so would waiting for commits that began when it was overdue.
- *Auto-delete, and expiry without a dead-letter exchange, need nothing.* They drop stored messages too.
- *A move back into a queue that drops its head evicts nothing by itself.* It has its room from its `Vet`. A publish that follows drops the same head that it would have dropped after the move.
- *The gateway counts a target's messages by name.* By group, a message for a queue that had been replaced would have used up the count of a later, mandatory one.

## Tests that were replaced

`TestOnlyCommitsThatAreUnderWayTogetherExceedALimit` allowed the excess, and `TestCommitsThatAreUnderWayTogetherKeepALimit` allows none.
`TestAFailedCommitsResultIsExpectedForOneToTwoMinutesAmidOthers` tested the timer, and gave way to `TestAResultIsExpectedAmidOthersUntilItIsWithdrawn`.

## An independent check

It covered expectations, [the line of results](bugs/stuck-letter-keeps-results.md), and transactions that are too large to be atomic. It found [a wrong answer after a salvage](bugs/commit-ok-after-a-salvage.md).
No other result was lost, doubled or out of order, and every expectation ended. All of this ran on real processes. A blackout killed every node and erased its mark, so it dropped no unsynced write.

| scene | what held |
|---|---|
| Two storms of 110 s on five nodes, with kills, pauses, stalled disks, cuts, drains and blackouts | Each of about 160,000 jobs in all had one outcome. The five pipelines had a stuck dead letter, a limit of 20, one target for letters and results, a target that was deleted with `if-empty` again and again, and a single active consumer. Afterwards the limit took exactly 20, and every queue could be deleted with `if-empty`. |
| A source stalls after the `Vet`, in eight scenes | The target refused a delete and a publish. It still refused the delete after 135 s, and after it had moved. Once the source was back, purged, deleted or recreated, the expectation ended within 6 s. |
| A result comes 20 s late to a queue with `x-expires` of 8 s | It was dead-lettered, and then the queue expired. |
| 20,000 results and 3,000 dead letters wait in one source, whose target is down | The results came once and in order after a blackout, a move, a backup and restore, a refused delete, a purge, and the target's recreation. A salvage gave up only the four in a damaged block. |
| Transactions of 20 MiB, and one that only its addresses make too large | Each `tx.commit-ok` outlived a blackout. A full target and a stalled source gave `partial tx completion`. |
| Twelve workers on three full disks, with and without limits, rejects and results of 3 MiB | They emptied the source in 23 to 27 s. |

A get once counted 21 messages in the limit of 20. Its client could return one message at each fault, which would explain that, but we did not trace it.
Thirty fresh seeds passed in each of six storms with commits, letters, moves back and upgrades.

The branch `lazy-bury` frees results with the next parcel's entry, which should spare a lone worker one entry for each commit. It was neither tested nor timed.
It would lengthen the time in which a new leader repeats a result to a target that has been deleted and declared again.
