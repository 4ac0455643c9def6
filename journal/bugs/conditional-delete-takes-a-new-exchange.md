# A delete with `If-Match` can take an exchange that is made anew while the request is on its way

Status: open

## How it showed

A review of the verdicts found that [the fix for stale pages](stale-page-deletes-a-successor.md) had left this. It was staged on the real API and metadata, in one process, and not on real nodes.
Another client deletes the exchange, and declares one of another type, just after the node has checked the tag. The request gets 204, and the new exchange is gone with its bindings. A delayed one would take its waiting messages along.

## Cause

The asked node checks the tag against a read, and `meta.DeleteExchange` carries no condition. The gap is a few round trips to the metadata, or as long as a fault holds the command up.

## What is left to try

Nothing was built. The command could carry the tag under cluster version 4, as a vhost's delete carries its ID. A user who is no administrator deletes through a channel, which would have to pass it on.

## Test

`rabbit`: `TestADeletionSparesAnExchangeThatIsMadeAnewWhileItIsOnItsWay` is expected to fail.
