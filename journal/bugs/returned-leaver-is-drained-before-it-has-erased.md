# A leaver that returns shows as drained before it has erased its messages

Status: fixed

## How it showed

An independent check of drains let a leaver be down when its drain ended, and then started it. As soon as it was live, `drover drain` said "Drained" without "Not erased", and `drover remove` succeeded.
With syncs of 200 ms, the stopped node still had bodies on its disk in seven runs of seven. On a quick disk the gap is under a second: it showed in none of eight scripted runs, and in one of 21 random drains. No message is lost.

## Cause

A node that is down becomes drained without erasing, and stays so when it returns. The command takes "drained and live" for "erased".

## Fix

The end of a drain notes in each cell's record whether it was up, and so had said that it was empty (`Node.Erased`). The `Join` of a drained cell without that note reopens the drain, in the same entry that marks it up.
So no status shows it as live and drained before it has erased, and `remove` refuses it meanwhile. `drover audit` and `drover drains` show the second drain.

The leader also ends no drain while a `Join` of that machine is on its way. The end would follow it in the log, and find a running node that had erased nothing.

| option | verdict |
|---|---|
| Show `Vitals.Empty` in the status | That flag falls whenever the node writes its log, and "drained" would have two owners. |
| Reopen the drain of every drained node that joins | It needs no new field. But a node that had erased would take clients again after each restart, and `remove` would fail at random. |

The rule changes the result of an entry, so it waits for cluster version 6. A node that was drained before that has no note, and drains once more if it restarts.

## Test

`core`: `TestALeaverThatReturnsIsNotLiveAndDrainedUntilItHasErased`, and `TestALeaverThatHasErasedStaysDrainedWhenItRestarts` for the second option.
`control/controller`: `TestADrainDoesNotEndWhileItsDeadNodeIsJoining`.
