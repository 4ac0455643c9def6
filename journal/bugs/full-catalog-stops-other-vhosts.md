# A user who filled the catalog stopped the declarations of other vhosts

Status: fixed

## How it showed

In a test with eleven vhosts, one held three tenths of the catalog, and another filled the rest. The first could then declare nothing, not even the exclusive queue of a client that reconnects.
With three vhosts, a user who had two of them stopped the third, although that was empty.

## Cause

Beyond the catalog's bound only a vhost with less than an equal share could grow, however much more another held. Such a vhost could also take the whole margin.
And a `policymaker` could pass the bound afterwards, since a policy's name and settings are copied into records, and nothing refused that.

## Fix

The more a vhost holds, the more of the margin it must leave free (`mayGrow` in [meta/limits.go](../../internal/control/meta/limits.go)). So a vhost is refused before any that holds less.
One rule serves both bounds, that on memory and that on the snapshot. A vhost that is alone may take as much as before.

Each queue and exchange also weighs as if it had the longest of its vhost's policies, and a policy is refused if that would not fit.

A vhost that holds over 56% of the bound can still be refused because of a smaller one. Some vhost must be when the catalog is full, and it is then the largest. `max-queues` sets fixed shares.

## Test

`meta`: `TestAVHostThatFillsTheCatalogDoesNotStopALargeNeighbour`, `TestTwoVHostsThatFillTheCatalogDoNotStopAThird` and `TestTheCatalogsWeightCoversWhatAPolicyAddsToRecords`.

## Cost

Beside a vhost that has filled the catalog, a single small one can grow to an eighth of the bound, where it could reach a quarter.

## Attack

By an independent tester, at `8c08065`. Beside a vhost that filled the memory bound, a large, an empty and a small one could still declare, also after a restart. Deleting the vhosts gave back exactly the same room. The snapshot's bound and the weight of policies were only read.
