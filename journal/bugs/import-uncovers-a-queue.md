# An import let a queue fall to a limit that the cluster had already

Status: fixed

## How it showed

Found by an independent tester of the operator's tools, with no fault. A queue of 1,000 messages was exempt from a general limit of 100, by a higher policy. It lost 900 in each of these ways.

- The file narrowed that policy and gave the queue one of its own, or was a backup that did so, or renumbered the priorities, or brought a new dead-letter queue under the narrowed policy. The import said that everything was taken over.
- The queue's new policy was refused. The import then said that it had left the general limit out to protect the queue, and that very limit dropped the messages.

The same tester's file limited one queue and raised the limit of its dead-letter queue. With 600 policies ranked between the two, 800 of 1,000 messages were lost.

## Cause

The import reasoned about the file's policies, and too little about the cluster's. To leave a policy out does not take it from the cluster. Nor did a higher limit count as a safeguard.

## Fix

[The interim policies](import-makes-a-retry-queue-before-its-ttl.md) had just mended the first four cases. The rest is new.

- Where some of a file's policies are missing, `eachUncovering` (`rabbit/misplaced.go`) compares what each queue and exchange has, would get, and was meant to get, with the cluster's policies included.
  It leaves out the change that would give it a wrong limit or take its safeguard. The list says when the cluster's own policy of a name stays in force.
- Where the cluster has limits, every changed policy is set without its limits at first. A queue that is to fall to an existing limit waits under an interim policy.
- A route counts as broken if a queue on it keeps an old limit because its new policy is missing.
- An import stops at a policy for which the metadata has no room, since it could not foresee that. It used to go on to the policies that relied on that one. This was found by reading.

## Test

`rabbit`: `TestAQueueDoesNotFallToAGeneralLimitThatTheClusterHas` has the tester's five cases, and `TestALimitIsRaisedBeforeLettersAreShedIntoItsQueue` the last.
`TestAQueueHasNoLimitAndLosesNoRouteUnlessTheFileMeansIt` imports 1,000 random revisions of a cluster's policies: narrowed, renumbered, redefined and refused. One or two clients import each at once, and may be interrupted. It also passed 20,000.
`meta`: `TestAnImportStopsAtAPolicyForWhichThereIsNoRoom`. On real nodes the tester's three scripts now lose nothing.

## Cost

More imports lift the limits of their changed policies for a moment, or until they are repeated if they stop. A file with a refused policy may have more left out. A full vhost stops the whole import, which says why.
A file with a single policy is still set in one step, as `policy set` is, and so is not ordered among the queues which that policy governs.
Later fixes [order those](import-of-one-policy-is-unordered.md), and [ask for room first](import-fills-the-catalog.md).

## Attack

By an independent tester, at `fdb59b4`. The finder's scenes (narrowed, restored, renumbered, set early, refused, and a limit raised behind 600 policies) lost nothing on three nodes. Nor did renumbered operator policies on seven. With a full catalog, a file that only changes two limits is now refused, where the earlier build took it. If its policies have an overflow, one is left without any limit and a repeat cannot put it back, as in the earlier build.
