# An import could put a queue under a mixture of old and new policies, and so make a retry queue before its TTL

Status: fixed

## How it showed

Found by reading, while [a find of an independent tester](import-sets-limits-before-routes.md#attack) was mended. A file had a new queue that took dead letters, and gave it a TTL by a policy that also matched an existing queue.
A message that reached the new queue during the import had no TTL, and later ones waited behind it for ever. The same queue could briefly lack its dead-letter exchange.

We then held random imports to one rule, and read the order again. That showed four more cases, each of which could drop messages.

- A policy was narrowed, and its queues fell for a moment to the old form of another, with an old limit or without a dead-letter exchange.
- A limit was set before the safeguard of a later queue on its route, which a narrowed policy was still covering.
- A queue lost its `reject-publish` before its operator's old limit was lifted.
- The import went on to its limits although a queue had not confirmed its safeguards within 15 s.

## Cause

The import looked for a safe order of the file's own policies. A policy may be shared, so there is not always one. A new queue needs its TTL before it is bound, and an existing queue must not have it until then.

## Fix

An import keeps one rule (`rabbit/interim.go`). **Each queue and exchange is under the policies that it had, or under those that it is to end with, which lack their limits at first.**
Nothing that exists is changed until the routes of dead letters are complete. Where the file's policies cannot do that, the import gives the queue or the exchange an interim policy.
That is a copy of its final one, for that name alone, which outranks all others. The order is now this.

1. The policies of what is new on the routes of dead letters: the file's own if they change nothing that exists, and otherwise interim ones.
2. Those routes. Bindings to queues that have a TTL or a limit come last.
3. Interim policies for what would fall to a wrong policy, and then the safeguards, without limits.
4. If all of that is confirmed, the limits. Then the interim policies are withdrawn, and the rest is made.

This replaces the rules for which policy might go early, and when it kept its TTL. No file is refused for want of a safe order any more.

We also considered holding a vhost's dead letters, or its queues' settings, for the whole import. An interrupted import would then leave the vhost stalled, or set its limits without their routes when the hold ran out.

## Test

`rabbit`: `TestANewRetryQueueHasItsTTLThoughItSharesItsPolicyWithAQueueThatHasNone` was expected to fail, and passes.
`TestAQueueIsOnlyEverUnderItsOldPolicyOrItsFinalOne` checks the rule after each single policy of 600 random imports, and interrupts and repeats many of them. It also passed 20,000.
The others are `TestAnImportSetsNoLimitWhileASafeguardIsUnconfirmed`, `TestAnOperatorsLimitIsLiftedBeforeItsSafeguardGoes`, `TestANewRetryQueueIsBoundAfterTheRouteOfItsLetters` and `TestAnImportWithdrawsItsInterimPoliciesAndAnExportOmitsThem`.

On three real nodes, under a publisher, four imports of six had left all of 174 to 334 messages stuck. Now none of six does. The testers' five earlier cases still pass.

## Cost

The format of the metadata is now 9. An interim policy takes two lines of the audit log, and a file that narrows a wide policy may need one for each of its queues.
An import stops before its limits and its remaining queues while a queue that it concerns has no majority. Its 503 names the queue.

An import that stops leaves its interim policies, named `drover.import.*`, which outrank any that is set later. A repeat of the import withdraws them. [A later fix](stopped-import-outranks-in-silence.md) tells the operator, and keeps other files away.

A TTL is still the exception to the rule: it is in force before the safeguards of later queues on its route are confirmed.

## Attack

By an independent tester, at `fdb59b4`. On three nodes, under a publisher, six imports made a retry queue that shared its policy with an existing queue. All 743 confirmed messages came through, and none was stuck. The importing node was killed at six moments, three of which left 200 to 700 interim policies; each repeat withdrew them, and nothing was lost. Two new faults showed. With the catalog 90% full, a file that only renumbered two policies filled it with 4,412 interim policies and could never finish, and declares were then refused; the earlier build imported that file. A queue whose name is not UTF-8 gets no interim policy, and lost 200 of 300 messages to a general limit in a file of 603 policies.
