# A verified backup could not be restored into a cluster like its own

Status: fixed

## How it showed

Independent checks of the tools and of sizes found three ways. 100,000 users passed the bound on one request. 42,000 vhosts passed the bound on one command. A full store of retained messages was refused its last ones, on every repeat, and the queues stayed held.

## Cause

A restore sent all definitions in one request, and an import claimed all vhosts in one command. The bounds on the catalog are tested before an item is added, so what fits depends on the order, and a restore has another order than its source had.

## Fix

The command reads a file of over 1 MiB itself, and sends the node the steps of the import. Vhosts are claimed and committed 1,000 at a time. While a restore is open, imports may fill each bound as far as any order could have. A vhost without room for its retained messages is a gap, and the rest goes on. See [the decision](../restores-in-parts.md).

## Test

`cli`: `TestAFileThatANodeCannotReadAtOnceIsImportedInParts`. `imports`: `TestNoCommandOfAnImportNamesAllOfItsVHosts`. `meta`: `TestARestoreTakesAFullStoreOfRetainedMessagesInAnyOrder` and `TestARestoreFillsACatalogAsFarAsItsSourceHad`. `backup`: `TestARestoreEndsAlthoughRetainedMessagesFindNoRoom`.

## Cost

The command takes the memory that the node took. A restore into a smaller cluster can fill its catalog to 1.27 times the bound, where it stopped at the bound. The steps, the room and the gap need cluster version 7.

## Attack

An independent check found two bugs of the fix. A large file that replaced the importing user locked its own next step out, so that user now comes last: `TestALargeImportReplacesItsOwnLoginLast`. And the command did not recognise the 404 of a node of v0.7.0. It now sends steps only under cluster version 7: `TestAClusterOfThePreviousVersionIsSentALargeFileWhole`.
