# Two imports of different policies at once could put a queue under a wrong limit.

Status: fixed

## How it showed

Found by reading, and then shown in a test. Each of two files took away one of the two policies that kept a queue from a limit of 1, and the second brought another. One after the other, in either order, they were harmless. Side by side, the queue fell to that limit.

## Cause

An import orders its policies by the catalog that it has read. Only interim policies kept another file out, and not every import has any.

## Fix

The metadata remembers which file last changed each vhost's policies, and whether its import has ended (`meta/imports.go`). It refuses an import of other policies while that one is under way, or if the catalog that it read is older than that change.
Imports of the same policies, and imports into different vhosts, do not stop each other.

## Test

`rabbit`: `TestImportsOfDifferentPoliciesDoNotActOnEachOthersLeftovers` and `TestAnImportThatWasCutOffHoldsUpOthersOnlyForAWhile`.

## Cost

One of two such imports stops, and must be repeated. An import with policies takes one more command. One that is cut off keeps other files out for 30 s, after which they act on what it has left, as a policy that is set by hand always does. The metadata has a new format.
