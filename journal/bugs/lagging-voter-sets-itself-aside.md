# A voter of the metadata that had only missed a join took its disk for a second history, and set all its files aside.

Status: fixed

## How it showed

Found by the simulator, in seed 63015107 of `TestRegroups` at `58cf711`. A node that had yet to join met a voter, whose disk was then put back in time and caught up again.
The voter was cut off, and the newcomer joined. When the two next spoke, the voter set its data directory aside. Another voter had just lost its disk, so the metadata and every queue lost their majority.
The fault is older than that day's fixes.

## Cause

A voter that has caught up, and has no record of a member that knew its disk before it went back, concludes that [its history is false](../../docs/internals/rejoin.md#the-anchor).
That follows only if the other was a member at the time. But nodes keep their peers' marks before they join too.

## Fix

Only a mark that a member took counts as that proof. A mark that a node shows before it has joined does not. On joining, a node sets the positions in its marks to zero, and such marks do not count either. No format changes.

## Test

`TestAVoterThatHasMissedAJoinKeepsItsFiles`, in `test/sim`, fails in all its seeds without the fix.
`TestVotersThatHaveForgottenAMemberStopWhenTheyMeetIt`, in `internal/server/core`, shows that a true second history still stops.

## Cost

A mark that a node took before it joined no longer exposes a disk that went back within the same run. The next frame from that peer replaces it.

A frame of the lost run still misled if it reached the newcomer only after it had joined. [That was mended later](late-frame-sets-a-voter-aside.md).

## Attack

By an independent tester, at `6a83c7e`. On real processes at `6a83c7e`, all three voters were restored, anchors too, to before other nodes joined, and in all 21 runs at least two set their files aside once such a node reached them; the lagging voter itself was not staged. In 4 of those runs the false history still went on confirming, because each voter rejoined it with an empty disk before the next was disproved, which also happens before this fix.

By an independent tester, at `6a83c7e`. Read only, and no fault found. Its scene, with a restored disk, was not staged on real processes.
