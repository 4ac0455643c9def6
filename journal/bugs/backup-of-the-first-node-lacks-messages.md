# A queue that was restored from "the backup of any node" lacked confirmed messages, and nothing said so.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. Three nodes were stopped a second apart, under traffic, and backed up. The first one's files lacked 259 of 1,223 confirmed messages, and `inspect --salvage` reported nothing wrong.
The same runbook's daily line, `drover definitions export > definitions.json`, emptied the last good file on a day when the cluster was down.

## Cause

Two copies go on confirming after the third has stopped, and one may lag in any case. The runbook took all copies for equal, and the tool gave nothing to compare them by.

## Fix

Salvage prints the term and the index at which each copy's log ends. The copy that ends latest has every confirmed entry, and the runbook says to take that one. The export is written to a new file, which is then renamed.

## Test

`salvage`: `TestACopyThatStoppedEarlierIsSeenToEndEarlier`. `runbooks`: `TestBackUp` lets an export fail before it restores from the file.

## Cost

The operator unpacks a backup of each copy, and not of one.

## Attack

By an independent tester, at `4edd2b7`. Holds in the finder's scene, at `4edd2b7`: the copy that lacked 163 of 686 messages showed the lower term and entry (one run). The rule picks wrongly if the queue was deleted and declared again while one node was down. That node's copy of the deleted queue had the highest term and entry, and none of the 50 confirmed messages, in 2 runs of 2. The table does not show that the copies are of different groups. The test of salvage fails without the fix, and the runbook's scene passes with the new line for the export.

The table now shows each copy's group, and the runbook compares that first, since a later queue has a higher one.
