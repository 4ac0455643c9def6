# A delete with `If-Match` can take an exchange that is made anew while the request is on its way

Status: fixed

## How it showed

A review of the verdicts found that [the fix for stale pages](stale-page-deletes-a-successor.md) had left this. On three real nodes it showed in 6 of 600 tries, and in none after the fix.
Another client deletes the exchange, and declares one of another type, just after the node has checked the tag. The request gets 204, and the new exchange is gone with its bindings. A delayed one would take its waiting messages along.

## Cause

The asked node checked the tag against a read, and `meta.DeleteExchange` carried no condition. The gap was a few round trips to the metadata, or as long as a fault held the command up.

## Fix

Under cluster version 4 the command carries the tag, and the metadata checks it as it applies. A user who is no administrator deletes through a channel, which passes the tag on.
If the exchange is gone by then, the answer is still 204. Until the upgrade is finalized only the asked node checks, since a node of v0.4.0 would ignore the tag.

## Test

`rabbit`: `TestADeletionSparesAnExchangeThatIsMadeAnewWhileItIsOnItsWay`. `meta`: `TestAnExchangesDeletionHeedsItsConditionFromVersionFour`. `broker`: `TestAConditionalDeleteSparesAnExchangeOfAnotherForm`.
