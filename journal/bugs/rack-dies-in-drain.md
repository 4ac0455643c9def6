# A rack failed during a drain, and queues stopped although two of their three copies were healthy.

Status: fixed

## How it showed

Six nodes in three racks moved 2,000 queues from one node of a rack to the other. When both died, up to 100 queues confirmed nothing more.

## Cause

A move promoted the new copy first, and so had four voters for a step. Those bear one failure, as three do, and the reconciler counted no more than that.
But the leaver and its successor are two of the four, where each was one of three. Five voters passed through six, with the same fault.

## Fix

Every replacement goes by way of [reserves](../reserves.md), whose majorities are exactly those that are majorities both before and after. Groups of five now have them too.
If the successor fails in that step, the leaver is promoted again. A leader that leaves becomes a reserve, hands over, and is then dismissed, so it still hands over once.
When several copies move, a successor takes the place of a leaver in its own rack if there is one, so that no rack ever holds more voters than at the start or the end.

The step used to be rare, and had stalls of its own. A voter counted the reserves only if its partner's node was down, and so waited for a partner that was slow, or silent after a restart.
Now a leader counts in whichever way can commit, and a candidate tries both. Status, `safe-to-stop` and the check for being cut off count the reserves too.

## Test

`TestAMoveSurvivesEveryFailureThatItsEndsDo`, `TestAMoveOfSeveralCopiesSurvivesEveryRackThatItsEndsDo`, `TestTheLeaverAndItsSuccessorDieTogether`, `TestAStalledStayerHoldsUpNoMove`
and `TestAVoterWhosePartnerIsSilentStandsWithTheReserves`. The model searches a leader that becomes a reserve. Four voters with reserves are too large to search, so it takes random walks there.

## Cost

A move has as many entries and handovers as before. A configuration may now have reserves beside four voters, which earlier builds cannot read.

## Attack

An independent check struck sets of a group's members at the step with reserves, in 2,736 simulated runs: three and five copies, with the leader leaving or staying, by kills, power cuts, cuts and stalled disks.
Each majority confirmed within 4 s, and no set did that was a minority both before and after the move. The four original scenes, the demo and two drains of a rack under load lost nothing, and [the seeds](../last-seeds.md#after-the-last-fixes) found nothing in the reserves.
