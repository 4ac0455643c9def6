# If all the metadata's voters are restored whole, their second history can go on serving after it has been disproved.

Status: open

## How it showed

An independent tester of the last fixes found it. Three machines were restored from snapshots, anchors too, to a day when they were all the voters. Nodes that had joined since then reached them, and each set its files aside, as documented.
But where they were reached 4 s apart, the false history still confirmed publishes afterwards in 3 of 6 runs. Without any firewall it did in 1 of 6. In one run both halves confirmed publishes to the same queue, with different contents.

Promise 1 excludes that fault. But the guarantees said that such machines serve only until a later node reaches them.

## Cause

A proof stops only the one disk. Its node comes back empty within a tenth of a second, joins the false history, which still has a majority, and is made a voter of it. Once all three have done so, no disk is left that any mark could disprove.

## What was tried

Nothing yet. It was found too late to change this part and have the change attacked.

## What is left to try

A voter that is disproved could pass the proof to the other voters before it falls silent. Or its next, empty run could refuse a leader that has no record of the member that disproved it.

Until then, stop all restored machines together if any of them sets its files aside, and start them empty.

## Test

`TestASecondHistoryEndsThoughItsVotersAreDisprovedOneByOne`, in `internal/server/core`, is expected to fail.

## Cost

None.
