# The console's purge emptied a queue that was made after its form was opened.

Status: fixed

## How it showed

Found by an independent check of the console. A delete refused in the same case.

## Cause

A purge took no condition.

## Fix

It takes `If-Match`, which the form sends. The purge goes to the group that met the condition, so no queue can take the name in between.
`drover purge` asks no question, and so has nothing to compare.

## Test

`interop`: `TestAPurgeWithAConditionSparesAQueueThatWasMadeAnew` and `TestTheConsoleSaysWhatItActsOn`.

## Cost

None.
