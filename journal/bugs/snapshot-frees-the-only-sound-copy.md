# A copy that catches up by a snapshot could free the only sound copy of a message

Status: fixed

## How it showed

In tests only. A message is damaged on two copies of three, in their cold files. The third has been away, and still has it in its log. That copy returns, and the queue is then wrecked although one disk had the message.
A majority of the copies has failed for that message, so the first promise does not cover it.

## Cause

A copy that installed a snapshot freed all that the snapshot did not name, and only then asked the others for the blocks that it lacked.

## Fix

A copy now keeps what a snapshot replaces until it has every block (`cold/replaced.go`). Its checkpoints record that, so it holds through restarts and further snapshots.

- **It keeps its log entries,** and its old cold blocks too if the queue has since copied messages from one page to another, as dead letters and delays do. Otherwise those blocks are dead, and go at once as before.
- **If it has no room for the new blocks,** it asks the others only to read them. Once each has been found sound somewhere, it frees what it kept. So a full disk waits only while some block is sound nowhere, and status then names the queue as wrecked.
- **It makes a damaged block itself** if it has the *recipe* of that page and the entries, and serves it to the others. Snapshots carry recipes while a voter is away.
- **Otherwise `drover salvage --accept-loss` first has it set aside what it kept,** and refuses if that fails. `drover inspect` gives those messages the state `replaced`.

The first fix had only the recipes, and dropped the entries if there was none or if the disk was nearly full. [Three other remedies](../repaired-too-soon.md#what-is-not-mended) had failed on paper.

The message survives, but needs an operator, if its block also holds one that the copy never had, if it went from page to page, or if the others kept no recipe for want of room or memory.
A copy that has freed its data on another's word no longer helps if that other is damaged afterwards. It had no room to keep both.

## Test

`TestACopyOnANearlyFullDiskKeepsTheOnlySoundCopyOfAMessage`, `TestACopyKeepsTheOnlySoundCopyOfAMessageThroughRestartsAndFurtherSnapshots`, `TestACopyWithoutRoomFreesWhatASnapshotReplacedOnceTheOthersCanReadEveryBlock`,
`TestTheOnlySoundCopyOfAMessageIsSetAsideBeforeItsBlockIsGivenUp` and `TestACopyWithNoRoomKeepsTheOnlySoundCopyOfAMessageUntilItCanSetItAside`.
Those of the first fix are `TestACopyThatAdoptsACheckpointKeepsTheOnlySoundCopyOfAMessage`, `TestACopyThatReturnsToASnapshotKeepsTheOnlySoundCopyOfAMessage` and `TestAMessageThatOnlyAnAbsentCopysLogStillHasIsDelivered`.

## Cost

The checkpoint and the fetcher's messages have new formats. A copy that returns holds its old entries while it fills, and in a queue with waiting dead letters or delays its old blocks too.
If it lacks the room for that, the others read its missing blocks once more. A queue that has just spilled writes one more checkpoint when a voter goes away, and another a minute after it is back.

## Attack

By an independent tester, at `8c08065`. Two messages were damaged on two copies while the third was away, and it was restarted up to twice as it caught up: all 8,600 were delivered, in 3 of 3 rounds. In 9 more a node returned to a replaced backlog of half its disk just as another died, and every queue confirmed within 4 s. Salvage of `replaced` was not tried.
