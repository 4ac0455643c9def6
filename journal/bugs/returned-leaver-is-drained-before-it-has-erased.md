# A leaver that returns shows as drained before it has erased its messages

Status: open

## How it showed

An independent check of drains let a leaver be down when its drain ended, and then started it. As soon as it was live, `drover drain` said "Drained" without "Not erased", and `drover remove` succeeded.
With syncs of 200 ms, the stopped node still had bodies on its disk in seven runs of seven. On a quick disk the gap is under a second: it showed in none of eight scripted runs, and in one of 21 random drains. No message is lost.

## Cause

A node that is down becomes drained without erasing, and stays so when it returns. The command takes "drained and live" for "erased".

## What to try

Reopen the drain of a node that returns until it reports `Vitals.Empty`, as one with strays is reopened. Then "drained" has one owner again, and `remove` follows it.
Showing `Empty` in the status would be less, but that flag may fall whenever the node writes its log.

## Test

`core`: `TestALeaverThatReturnsIsNotLiveAndDrainedUntilItHasErased` is expected to fail.
