# If most machines go back to one snapshot, what was confirmed since is lost

Status: open

## How it showed

All nodes are put back to snapshots of one moment. They serve, without the messages confirmed since, and consumed ones return unflagged. A restored `--anchor-dir`, or a machine that resumes from a snapshot of its memory, does the same.

## Cause

Every byte that the cluster can read is as it would be after a power cut at that moment.

## Fix

None for the loss, since no copy is left. A counter outside the machines could reveal it. Anchors and peers notice the cases in which something was not put back.

## An attempt to refute that

Somebody who did not write this tried the following, by reasoning.

| idea | result |
|---|---|
| Confirm only once every copy has the message, so that any disk which stays has it | One dead node would stop its queues. And it does nothing if all go back, as in the test |
| Judge by the wall clock, or by the disk's hours of power | A long power cut leaves the same gap |
| Ask the clients | No protocol has a place in which a client could show an earlier confirm |
| Read the hypervisor's generation ID, or a counter in a TPM | Where a restore changes that, a node could refuse to serve. That reveals the loss, and brings nothing back. A restored volume changes neither |

**The claim stands for the loss:** once every disk that had a message has gone back, no program can produce it. That it goes unnoticed is a choice on some machines only.

## Tests

`core.TestAClusterWhoseMachinesAllGoBackDoesNotServeAsIfNothingWereLost`.
