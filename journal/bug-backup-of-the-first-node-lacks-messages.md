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
