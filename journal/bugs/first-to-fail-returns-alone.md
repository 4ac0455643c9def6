# If nodes fail in turn and only the first return, every queue can wait although its majority runs.

Status: fixed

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

## Fix

**Seats.** One voter of the dead rack now keeps its seat if another rack would otherwise have three of five. `TestTwoRacksFailInTurnAndOnlyTheFirstReturns` plays it on six and nine nodes.

**Witness.** This wait was first left, as one that no rule can end. A later independent check of known bugs showed it again, and pointed out that the proof has C fall silent *before* A returns.
In the other order, C now resigns when A is back, and A passes that on to B. That needs cluster version 4. The table's last row still waits, since the proof does cover it.
[The comparison](../first-to-fail.md) has the proof and the counts for both halves.

The tests are `TestAStoppedVoterGoesOnWithTheNodeThatReturnedOnceItsWitnessHasDied` and `TestAWitnessThatHasResignedDoesNotVouchForAColdBackup` in the simulator, and the model's rule `WitnessResigns`.

## Tests that changed

`TestNothingHoldsADeadVoterInItsSeat` required five running voters. It now requires two in each running rack and one in the dead rack, so a hold that kept both seats still fails it. One row of `TestMetaVoters` changed likewise.

`TestAStoppedVoterWaitsForItsDeadWitnessAndSaysWhatAWaiverRisks` requires the wait, the warning's words, and service without loss after the waiver. Its witness now dies before the first node returns.

## Cost

With a rack of nine nodes down, a power cut of a whole second rack now always waits for the first, as in the release. Before, it waited only if that rack had three of the voters.
A blackout beside that dead rack waits even with a named `--anchor-dir`, again as in the release, since a voter is missing.

If A returns and dies again while B reboots, B now waits for A, as it did in v0.3.0.
