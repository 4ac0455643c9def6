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

The group no longer shrinks beside absent voters. They are replaced if a node is free, and otherwise keep their seats.
The price is that five nodes, two of which are down, wait after one more reboot, as the released version does. In return they go on again when a second rack fails and the first returns.

The first fix kept the shrinking, and had three voters without a sound answer wait for the unseated nodes too. That ended the loss on real processes, but it added a rule, and left the wait after a second rack.

## Tests

`TestOneRackOfThreeIsDownAndAnotherVoterReboots` no longer plays five nodes. `TestFiveNodesWaitForADeadRackAfterAnotherReboot` and `TestFiveNodesGoOnWhenTheFirstOfTwoFailedRacksReturns` take that place.
One row of `TestMetaVoters` now expects five voters.

`TestTwoMachinesRestoredToWhenARackWasDownBeginNoSecondHistory` plays it. Its first version started n1 and n4 up to 4 s apart. The first of them could then take n5's seat,
and the group stayed at three voters. The two restored ones were then a true majority, and rightly waited for an operator. So the test now requires five voters.
