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

## Attack

By an independent tester, at `a69d725`. Holds, at `a69d725`. Two such files raced 20 times and no message was dropped, where the earlier build dropped some in 9. Sixty imports in turn through three nodes all passed, and so did ten rounds each of the same file and of different vhosts at once. Of three files with unrelated policies at once, one or two were refused in all 30 rounds, and each repeat passed. The refusal says that the import stopped part of the way even if it changed nothing. After an interrupted import the same file passed at once, and another after 30 s. The tests fail without either of the two checks. Without the first, the test program often ended with a fatal error of Go's collector instead. The two stacks that were read were inside the deferred last command, which runs after the test has called `Fatalf`. It did not happen in six runs of the unchanged code, and its cause was not found.
