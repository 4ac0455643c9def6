# An import dropped confirmed messages between one policy and the next

Status: fixed

## How it showed

The author of [an earlier fix](import-sets-limits-before-routes.md) had noted two gaps in it, and an independent check staged them on three real nodes. Every import exited with 0.

| scene | lost before | lost now |
|---|---|---|
| A limit sheds 900 messages into an exchange. That has its alternate from a policy for `all`, which ranks 500 policies lower | 900, in three runs of three | 0 |
| They go to a new queue with a limit among its arguments, whose dead-letter policy ranks as low | 900, in three of three | 0 |
| A client publishes to such a new queue during the import | 3 or 4, in two of three | 0 |

## Cause

Policies take effect a batch at a time, and within a batch in any order. The queues on the routes of dead letters were made before any policy was set.
Besides, every imported queue began without a policy, and was matched a moment later.

## Fix

A safeguard is a dead-letter route, an overflow or an alternate exchange (`rabbit/safeguards.go`). An import now goes in this order.

1. The policies of new queues that take dead letters, without their limits.
2. The routes of dead letters.
3. The policies down to the last that has a safeguard, by rank, and without their limits. One that is unchanged keeps them.
4. The limits, and then everything else.

The controller matches an imported queue before it is made, as it does a declared one. Policies for exchanges no longer jump their rank, which had let a lower one route for a moment.

A policy cannot go in the first step if it changes the safeguards of something that exists, since its new route is not there yet.
If the new queue could drop messages without that policy, no order is safe. The import then changes nothing, and says to give the queue a policy of its own.

## Test

`rabbit`: `TestAnImportSetsNoLimitUntilTheSafeguardsOfItsRouteAreInForce`, `TestNothingFallsToALowerPolicyInTheMiddleOfAnImport`, `TestANewDeadLetterQueueIsNeverWithoutItsPolicy`,
`TestAPolicyThatRedirectsLettersIsNotSetBeforeTheirNewRoute` and `TestAnImportSaysThatAPolicyWhichIsLeftOutWasSetWithoutItsLimits`. `controller`: `TestAnImportedQueueHasItsPolicyFromItsFirstRecord`.
Each fails without the fix. `TestARepeatedImportLiftsNoLimit` guards against a side effect.

## Cost

The format of the metadata is now 7. A new or changed policy can be set up to three times, and each imported queue is matched twice.
A changed policy has no limits but [its TTL](import-sets-limits-before-routes.md#attack) for a moment, or until an interrupted import is repeated. One that is left out after the first step stays without them, and is listed so.

The refusal above is new. It spares a new queue that has no limit, which gets such a policy only in the third step. Until then it has no dead-letter exchange for what a client rejects, or publishes with an expiration.
An import also goes on to the limits if some queue has not confirmed its safeguards within 15 s, and then answers with a 503.
[A later fix](import-makes-a-retry-queue-before-its-ttl.md) has removed the refusal, and both of these gaps.
