# An import dropped confirmed messages that its own file said were to be dead-lettered

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A queue held 1,000 confirmed messages. The imported file had a policy with `max-length` 100 and a dead-letter exchange, and that exchange with its queue and binding.
The import reported success, and 900 messages were gone, in three runs of three on real nodes. Now all 900 are in the dead-letter queue.

## Cause

An import set its policies first, and waited until they were in force. The queue then shed its messages into an exchange that did not exist yet.

## Fix

An import has two stages (`rabbit/fallback.go`). The first makes everything that can be reached from a dead-letter exchange that the file or the cluster names, or from a policy's alternate exchange.
The second sets the policies, and makes the rest. So a new queue with a TTL of its own does not exist before its route either.

If a part of such a route is refused, the policies that would make a queue shed messages into it are left out, and listed.

To set all policies last would have left every new queue without its policy for most of a large import.

## Test

`rabbit`: `TestAnImportMakesTheRouteOfDeadLettersBeforeWhatNeedsIt` and `TestAnImportLeavesOutALimitWhoseDeadLettersWouldHaveNoRoute`.

An independent check took the fix out again, and both tests failed. So did the one named below.

## Cost

A file with policies makes the node read the whole catalog once, or twice if something is refused.
A new queue that itself takes dead letters was without its policy until the second stage. That is [fixed too](import-sets-limits-before-safeguards.md).

## Attack

An independent tester found three ways to set a limit without the *policy* that makes it harmless. Each lost 900 of 1,000 messages.

- An operator policy had the limit, and the queue's own policy, with the dead-letter exchange or the overflow, was refused or left out. The operator policy is now left out too, and the mover fails the queue if the target has it.
- The dead-letter exchange had its alternate from a policy that was refused. Its route now counts as broken.
- Among more than 500 policies, an operator's limit came in an earlier batch. Those of operators now come last, and [safeguards first](import-sets-limits-before-safeguards.md).

The test of the first two is `TestAnImportLeavesOutALimitIfThePolicyThatSavesItsMessagesIsRefused`.

By an independent tester, at `928eb7d`. Holds for a plain file, also with an operator policy or an alternate exchange. But 900 of 1,000 are lost if the policy that gives the route is refused, or comes in a later batch than an operator's limit.
`0c16d3e` mends those.

An independent tester found three more at `3dd5a69`, each of which lost 900 of 1,000. The route passed a retry queue with a TTL of its own, whose policy was refused. An alternate came from a policy that the import itself left out.
The queue's own policy was malformed, and an operator's limit was set. A route now goes on through a limited queue, the search is repeated until nothing more is left out, and a malformed policy is taken to save messages.
`TestAnImportLeavesOutALimitIfAnyPolicyAlongItsRouteIsMissing` has all three, and each fails without the fix. The cost is that most files from RabbitMQ with a limit now make the node read the catalog twice.

An independent tester found two regressions of [the later fix](import-sets-limits-before-safeguards.md), `c19703b`.

- A policy that was set without its limits lost its TTL too. Messages that reached a retry queue in that moment never expired, and held up all later ones: 214 to 316 were stuck, in three runs of three.
  Such a policy now keeps its TTL for queues that had one or are new, and loses it again if it is left out later. The test is `TestARetryQueueIsNeverWithoutItsTTLDuringAnImport`.
  The cost is that a message can expire during the import, before the rest of a new route is in force, as it can with a TTL among its queue's arguments. [A last case was fixed later](import-makes-a-retry-queue-before-its-ttl.md).
- An ordinary file was refused whole once an application had declared its queue with a dead-letter exchange. The check now knows that an argument wins, and that a gained `reject-publish` or `at-least-once` harms nothing.
  The test is `TestAnImportIsNotRefusedForAPolicyThatRedirectsNothing`.

By an independent tester, at `6a83c7e`. The finders' three scripts pass: nothing stuck in 12 imports or policy changes, no needless refusal in 4, and nothing lost in 18. Nor did 28 imports under a publisher lose or strand a message, which renamed, redirected, chained, shared or limited the policy of a retry queue with a TTL of 0 or 500 ms.
