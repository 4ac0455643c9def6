# A node that restarted while it joined stayed in the metadata with its earlier run and release, so that an upgrade could not be finalized.

Status: fixed

## How it showed

Found by the simulator, in seed 63015098 of `TestUpgrade` at `58cf711`. A new node asked to join with the older binary, and was restarted with the newer one 45 ms later.
Every attempt to finalize was then refused, because that node was said to run the older release.

## Cause

The leader's answer to the first run reached the second, which took it for its own and never made a claim. The metadata kept the first run's number and versions until the node next subscribed.

## Fix

A node does not accept a stream of updates that begins with an earlier run of itself. It makes its own claim instead.

## Test

`TestANodeThatRestartsWhileItJoinsIsRecordedWithItsPresentRun`, in `test/sim`, fails in six of its eight seeds without the fix. The first seed passes at its own commit with the fix applied.

## Cost

None.

## Attack

By an independent tester, at `6a83c7e`. Sixteen new nodes were killed within 50 ms of their first start and restarted, half of them while two voters were paused, and each was recorded with its second run and served. The build before the fix passed too, so this shows only that the fix does no harm there.

By an independent tester, at `6a83c7e`. Twelve new nodes were each killed one to four times within half a second of starting, and all then joined and converged within a second. That shows no harm from the fix; it does not show that the race itself was hit.
