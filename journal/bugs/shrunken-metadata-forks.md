# Two restored machines of five began a second history of the metadata, and confirmed messages were dropped.

Status: fixed

## How it showed

An independent check played this on five real processes with the default flags:

1. Kill n1 and n4. The metadata [shrinks to three voters](../metadata-seats.md). Take snapshots of the whole machines n2 and n3.
2. Kill n5, and start n1 and n4. Declare and bind ten queues, and publish to them.
3. Kill n1 and n4. Restore n2 and n3, and start them with n5. Later, start n1 and n4.

The three elected a leader, and their history won. The ten queues were taken back without their bindings, so later publishes to their exchange were confirmed and dropped.
The released version never shrinks there. It waits for n1 and n4, and forgets nothing.

## Cause

Two of five voters had failed, which the promises cover. But on their snapshots they were two of three. All three answered, which looks like a power cut,
and the metadata's holders were only the voters that those disks remembered. The anchors had been restored with the machines.

## The fix

Three voters in a cluster that should have five now take as holders all nodes that are neither leaving nor given up for lost.
Holders are awaited only if some quorum has no sound answer, so one reboot beside a dead rack still needs nobody.
If two of the three reboot together, the metadata now waits for the dead rack, as it does in the released version.

Not to shrink at all would also end the loss, but one reboot beside a dead rack would then stop five nodes again.

`TestTwoMachinesRestoredToWhenTheMetadataHadShrunkBeginNoSecondHistory` plays it. Its first version started n1 and n4 up to 4 s apart. The first of them could then take n5's seat,
and the group stayed at three voters. The two restored ones were then a true majority, and rightly waited for an operator. So the test now requires five voters.
