# A repeated `drover init` founded a second cluster on a replaced first node that was cut off, if its `--join` named only itself.

Status: fixed

## How it showed

An independent check staged it in simulated time. It was what remained of [an earlier bug](init-founds-a-second-cluster.md). What that node confirmed was stranded in a cluster of its own.

## Cause

The node had an empty disk and nobody to ask, just as at the true first start. Such a founder could grow a cluster if it was given an `--anchor-dir`, as the systemd unit does. But a new machine has no anchor.

## Fix

No cluster takes a second node until its founder's `--join` names another, whatever its anchor. So the line with which a founder has grown a cluster has somebody for `init` to ask,
and a line that names nobody else has only ever run a cluster of one. The refusal tells the operator to keep the other nodes in that line.

Nothing can help if the operator takes them out again, and then runs `init` on a new machine that is cut off. Compare that with the first start of a cluster of one, on a network where no other node exists.
Both have an empty disk, a new machine, the same line and the same `init`, and neither ever receives a packet. The second must found a cluster within some time, so the first does too.

## Test

`TestInitFoundsNothingOnTheReplacementOfAFounderThatNamesOnlyItself`, in `internal/server/core`.

## Cost

A first node that has an `--anchor-dir`, and only its own address in `--join`, must now be restarted once before others can join it. No shipped example is such a node.

## Attack

By an independent tester, at `8c08065`. A founder that named itself by its address, a host name or four aliases did not grow, also across restarts. It did when its name did not resolve during a restart, or with five aliases, and `init` then founded a second cluster ([its entry](silent-seed-lets-a-founder-grow.md)).
