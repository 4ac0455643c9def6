# An import that found no room for a policy stopped half-way, and could never finish

Status: fixed

## How it showed

Found by an independent tester of [the interim policies](import-uncovers-a-queue.md), without any fault. Three nodes had 4,900 queues and room for 5,436, and a file renumbered two policies.
The import set 4,412 interim policies and stopped. Applications could then declare nothing, a repeat stopped at the same place, and a restore was refused.

With a full catalog, a file that changed two limits lifted them and could not put them back.

## Cause

Room was checked for each policy as it came. Putting a limit back counted as growth.

## Fix

The import works out what its policies and their interim ones add to what existed before it. Its first command carries that figure, and changes nothing unless it fits. No later policy of that import is refused for room, nor one of a repeat that finds its interim policies.

Withdrawing the interim policies after a stop was rejected, since a second client that imports the same file may rely on them.

## Test

`rabbit`: `TestAnImportWhoseInterimPoliciesDoNotFitChangesNothing` and `TestAFullCatalogDoesNotKeepAnImportFromPuttingItsLimitsBack`.

## Cost

The format of the metadata is now 10, and an import matches each queue once more. The tester's first file is refused until there is more room; `policy set` can still renumber the policies.
The room is not reserved. If queues take it meanwhile, the catalog passes its bound by what the import needs. The same holds for any further interim policies that are needed because a part of the file was refused.

## Attack

By an independent tester, at `37202d1`. On three nodes with 4,900 queues, the file that renumbers two policies was refused with nothing changed, and a declaration and a restore then worked. With a full catalog, a file that changed two limits put both back. The fix brought a crash: an import that does not fit, into a cluster without any vhost, made two of three nodes divide by zero, and again at each restart (2 of 2 runs).
