# If nodes fail in turn and only the first return, every queue can wait although its majority runs.

Status: open

## How it showed

An independent check ran these on real processes with the default flags and six queues. The released version served all six after each, and this one served none in 25 s.
All queues went on, and had lost nothing, when the missing nodes returned. In the last row that disk is gone, so an operator must act.

| nodes | events | cause |
|---|---|---|
| nine, in three racks | A rack is killed. After 10 s another is killed, and the first returns. | seats |
| three | A is killed. After 6 s B is stopped in order. A returns, C dies, and B's process starts. | witness |
| three | A is killed. After 6 s B is stopped in order. C loses its disk, and all three start. | witness |

## Cause

**Seats.** The first rack [loses its votes after 3 s](../metadata-seats.md), so one of the two other racks has a majority of the metadata's voters.
The nodes that return cannot register without that rack, and their queues' copies stay silent until they have.
Five nodes waited too, until the metadata [no longer shrank](shrunken-metadata-forks.md).

**Witness.** B has named C as [its witness](../rebooting-beside-a-dead-node.md#the-witness), and takes no part until it has asked C.

## What was tried

Nothing was built. Each wait is the price of riding out a reboot beside dead nodes, and [no design gives both](../rebooting-beside-a-dead-node.md#what-no-design-can-do) after a power cut.
Keeping the seats until `--repair-after` would end the first wait, and would bring back the one that the seats were changed for.

`TestTwoRacksFailInTurnAndOnlyTheFirstReturns` and `TestAStoppedVoterGoesOnWithTheNodeThatReturnedOnceItsWitnessHasDied` show it.
