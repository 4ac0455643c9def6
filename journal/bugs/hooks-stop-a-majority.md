# Two of a queue's three nodes were both told that they may stop.

Status: fixed

## How it showed

An independent check deleted two pods of the Kubernetes example together. Both `preStop` hooks passed within 0.3 s, and 84 queues lost their leader. The verdict of `safe-to-stop` was right when
it was given, and reserved nothing. Deletes and rolling updates bypass the disruption budget.

## Options

- **Put the node into maintenance before it asks.** Two nodes that do so together both get a no, for ever, and maintenance outlasts the restart.
- **Take a lease first, judge afterwards, and give it back on a no.** It needs no ordering, but a hook that waits for hours would block others at random, and two that poll in step would starve each other.
- **Judge, then commit the lease unless another was committed meanwhile.** Chosen. Only the metadata's leader proposes leases, one at a time, so a counter in its memory is enough. A new leader
  judges only after a barrier, so it sees every lease of the old one.

## The design

The lease is one field of the node's record. A verdict treats a leaseholder as it treats a node that is already stopping. Nodes that share no queue can hold leases together, so a zone still stops at once.

- It ends when a later run of the node joins. From then on the verdict's ordinary doubts about a restarted node apply.
- It ends when its time is up, in case the holder never stops. The leader counts on its own monotonic clock, and a new leader starts the count again. So no wall clock is trusted, and a lease is never cut short.
- `--wait` takes one for a minute. The hook in the released manifest is therefore mended without a change to it. A plain `safe-to-stop` stays a question.
- `roll` takes one for its `--timeout` and a minute more, and gives it back if a command fails. Renewing a short lease was dropped: a renewal that arrives just after the restart would lease the new run.
- The tag `monitoring` may take a lease, since the hook's user has only that. It can delay other stops, and nothing else.
- The duration travels in the URL and in an optional field, which older nodes ignore. Until the upgrade is finalized nothing is reserved.

## Tests

`sim`: `TestOneOfThreeNodesThatAskTogetherGetsAStopLease`, `TestAStopLeaseEnds` and `TestAStopLeaseOutlivesTheMetadatasLeader`. `deploy`: `TestPodsThatAreDeletedTogetherStopInTurn`.

## Attack

An independent check had three real nodes ask for their leases at once, 40 times. Exactly one got a yes each time. A lease outlived a kill of both other nodes, ended on time, ended with a restart, and made `roll` refuse.

It found two ways to lose a lease. Both are fixed.

- **A short lease replaced a long one.** After leases of 10 minutes and of 1 s for one node, a second node was told 3 s later that it may stop. A roll that deletes pods asks twice in this way. The longer one is now kept: `TestAShortStopLeaseDoesNotCutALongOneShort`.
- **The tag `monitoring` could end anybody's lease,** with `lease=0s`. That now needs `administrator`: `TestWhoMayDoWhat`. If a roll with a lesser login fails, its lease runs out by itself.
