# A recovered copy delivered the zeros of a salvage as part of a message

Status: fixed

## How it showed

An independent check of old leads damaged a block on all three copies, and gave it up with `drover salvage --without` a node that was off. That node returned while the queue had no leader, and repaired its block from another.
The others were then lost. `drover recover` called the copy complete, and it delivered a body with 4,092 zeros in it.

## Cause

A salvage writes zeros, with a valid checksum, where no message refers to the bytes any more. They were served to a copy that had not applied the salvage, and whose message still did.

## Fix

A request for blocks says how many salvages the asker has applied, and a copy that has applied more serves none. The block stays damaged, so a recovery says that the copy lacks bytes.

The count travels in a field that such requests did not use, and that v0.4.0 ignores there. So it needs no cluster version. A node of that release is served as before.

## Test

`fill`: `TestACopyThatHasMissedASalvageGetsNoBlocks`.

## Cost

A copy that has missed a salvage fetches nothing until it has caught up.
