# One hold on a vhost, in place of an import's interim policies

## The problem

An import is many commands. It looked for a safe order of its file's policies, and invented interim ones where there was none. Nineteen `bug-*import*` entries each added a rule to that.
It was still wrong: the order needed each changed policy to be without its limits for a while, so [an import that stopped left them lifted](bugs/stopped-import-lifts-limits.md).
The root cause was that a queue's settings followed the policies at once. The only way to control the queues was to bend the policies.

## Options

| option | verdict |
|---|---|
| Keep the interim policies, and give them the looser of the two limits | It mends one scene. It keeps a policy for each queue, which once filled a catalog with 4,412 of them, and the refusal of names that are not UTF-8. Not built. |
| Apply the whole file in one entry | A file may have 128 MiB, and an entry is applied in one turn. The queues would still take up their settings in any order. Not built. |
| A hold that freezes the queues, while the file's policies go straight into the vhost | The first design. A stop between two commands leaves half of the policies. A queue that a client declares then falls to a wrong limit, an export is half changed, and giving up has nothing safe to go back to. A policy whose route turns out to be refused must be taken back. Not built. |
| The same hold, with the policies staged until one commit | **Chosen.** The vhost has the old policies or the new. Giving up discards the staged ones. A stranded policy is just not committed. It costs a second set of policies in the snapshot. |
| Stage the policies, and freeze nothing | An operator's edits would work during a hold. But the import's own queues need their final policies from the start, so each would need a mark in its record. Not built. |

[docs/internals/imports.md](../docs/internals/imports.md) describes the result.

## Wrong guesses

- **Two steps seemed enough:** loosen, wait, tighten. They are not. Queue A's letters move from X to Y, and X gets a low limit. If X tightens before A has switched, X drops letters that both the old and the new state keep.
  If A switches in the first step, Y may still have its old low limit. So there are three: loosen, reroute, tighten.
- **Permissions were to follow the commit.** An importer that died in between would have left them missing, with no hold and no warning. They now precede it. New exchanges still refuse publishers then.
- **Nothing was to expire as unused during a hold.** That would be a limit looser than both the old and the new one, and no scene needed it: a queue expires only when its old or its final settings say so. It was left out.
- **A partly bound exchange was to count as missing** for a publish that reaches it through another. But a binding that matches keeps a message from the first exchange's alternate, so that would drop what the old state kept.
  Bindings now go downstream first, as before, and a publish that meets such an exchange all the same is routed and nacked.
- **Deleting a missing policy during a hold** was answered with "the change is saved", as in [an earlier bug](bugs/interim-names-mislead-policy-commands.md). A new test found it.

## Who finishes

The controller ends a committed hold, and not the importer. So a queue that is down delays the new limits, and no operator has to come back. A new leader begins the phase again, since all that it needs is in the records.
A phase matches only the names that the last one left unfinished, or all of them if those are more than 10,000.

Imports of one file share a hold, since several copies of an application often import at their start. Another file waits for its turn instead of being refused, since [refusals once failed two thirds of unrelated imports](bugs/stopped-import-strips-limits-in-silence.md).

## Under the older cluster version

Such an import is refused until the upgrade is finalized. The alternative was to keep both designs. The metadata keeps the old commands, since a node of the first release may send them during a roll.
That release did not record whose exchange was unfinished. It made each with its first binding, so a file that has that binding counts as the repeat. Another file that happened to have it opened the exchange too, which [was mended later](bugs/first-binding-opens-an-old-exchange.md).

## Measurements

One node on three cores of a busy machine, in turn with `4debcfc`, three runs each. The file has 100,000 queues, as many bindings, 100 exchanges and one policy for all queues. The noise is larger than any difference in the first row.

| seconds | `4debcfc` | the hold |
|---|---|---|
| the first import, until it is answered | 28.7, 35.6, 42.5 | 28.9, 40.3, 38.5 |
| a second file that lowers the policy's limit, until the cluster has converged | 28.0, 22.6, 24.6 | 15.7, 22.0, 16.8 |

The second file changes each queue once, where it used to change each twice. It was answered with 503 after the usual 15 s in two old runs and one new run.

On three real nodes, `4debcfc` was stopped with an interim policy and a partly bound exchange. After the upgrade and a repeat of the file, it had the file's policy alone and all 40,000 bindings.

The simulator's `Imports` passed 400 seeds, with 8,121 imports that stopped. At first it also passed with the wait for the queues taken out: dead letters need several round trips, and lost no race against a queue's new settings.
It now cuts off the target's copies as the hold begins, and checks the order in the committed entries. Without the wait, 9 of 60 seeds fail.

## What it costs

- Health is `degraded` during any import of more than access, even a sound one.
- A hold that has stopped keeps every other file out of its vhost, keeps edits of policies from its queues, and makes unroutable dead letters wait, until an operator acts.
- An import with policies waits for every queue of the vhost that lags behind its settings, and not only for those that its own policies concern. It answers after 15 s instead of 5 s if one is down.
- The commit sets all changed policies in one turn, and the opening of the new exchanges is one turn too.

## Attack

An independent check found two losses, both mended: [a bypassed alternate](bugs/import-bypasses-an-alternate.md) and [a default limit without its policy](bugs/import-sets-a-default-limit-alone.md).
[Two](bugs/import-binds-before-it-raises-a-limit.md) [others](bugs/first-binding-opens-an-old-exchange.md) were left for later. With the fixes, it ran five real nodes with the default flags:

- 54 imports each turned six queues' dead letters to a new exchange and queue, lowered the limit of the old one, and changed the default delivery limit. Four clients published, and one declared 121 queues.
  Faults struck at a random moment, which was sometimes after the import's end: 8 hang-ups, 12 kills of a node (at least 9 of them the metadata's leader), 11 kills of two nodes,
  8 releases, 8 policies set by hand, 4 rival files and 3 copies of the same file. All 23,413 confirmed messages were found, once each. Every repeat succeeded, and health ended `ok`.
- The real v0.3.0 left an import stopped, once with its limits lifted and once among 30,000 bindings. After the roll, health was `degraded`, and both the import and a release were refused until `finalize`.
  Another file then mended nothing and broke nothing, and the repeat ended with the right limit and all bindings.

It found three small things too. A released import could still set its users, limits and permissions, since those commands named no held vhost. Each now names the first 100, and those that it concerns.
To name all would make every command of a file with 10,000 vhosts too large for an entry. An import rounded an integer of more than 64 bits, which `PUT` refuses. It now leaves that item out,
unless the digits are those of a float, which is how the first release exports 1e19. The tests are `TestAReleasedImportSetsNoUserLimitOrPermission` and `TestAnIntegerThatWouldBeRoundedIsNotImported`.
And a `migrate` that is killed while it imports cannot repeat "the same file" once its source has changed, so its runbook now names the release.

## Tests replaced

The old tests judged the order of the policies that an import sent. The new rig in `imports` runs the real metadata, and judges each queue's actual settings after every entry. It stops each import after each command, restores a snapshot, and repeats the import.

| old | now |
|---|---|
| `TestAnImportMakesTheRouteOfDeadLettersBeforeWhatNeedsIt`, `TestAnImportSetsNoLimitUntilTheSafeguardsOfItsRouteAreInForce`, `TestNothingFallsToALowerPolicyInTheMiddleOfAnImport`, `TestARepeatedImportLiftsNoLimit`, `TestANewDeadLetterQueueIsNeverWithoutItsPolicy`, `TestAPolicyThatRedirectsLettersIsNotSetBeforeTheirNewRoute`, `TestAnOperatorsLimitIsLiftedBeforeItsSafeguardGoes`, `TestALonePolicyGivesItsQueuesTheirSafeguardBeforeItsLimit`, `TestALimitIsRaisedBeforeLettersAreShedIntoItsQueue`, `TestAnImportSetsThePoliciesThatOutrankOthersFirst`, and the three about a TTL | scenes of `TestNoMomentOfAnImportDropsWhatBothEndsKeep` |
| `TestAQueueIsOnlyEverUnderItsOldPolicyOrItsFinalOne`, `TestAnImportThatStopsWithALimitLiftedLeavesASign` | that rig, and 1,600 seeds of `TestAQueueHasNoLimitAndLosesNoRouteUnlessTheFileMeansIt` |
| `TestAnImportSetsNoLimitWhileASafeguardIsUnconfirmed` | `core`: `TestAHoldWaitsForAQueueThatIsDownAndThenEndsByItself` |
| `TestANewRetryQueueIsBoundAfterTheRouteOfItsLetters` | `core`: `TestDeadLettersWaitForTheRoutesOfAnImportThatHasStopped` |
| `TestAnImportWhoseInterimPoliciesDoNotFitChangesNothing`, `TestAFullCatalogDoesNotKeepAnImportFromPuttingItsLimitsBack` | `TestAnImportWhosePoliciesDoNotFitChangesNothing`, `TestAFullCatalogDoesNotKeepAnImportFromChangingItsLimits` |
| `TestAnImportThatCannotSetAnInterimPolicyChangesNothing` | `TestAQueueWhoseNameIsNotUTF8KeepsItsExemption`: that file is now taken |
| `TestAnotherFileDoesNotWithdrawTheInterimPoliciesOfAnImportThatStopped` | `TestAnotherFileIsRefusedWhileAnImportHasStopped`, `TestARepeatFinishesAnImportThatTheFirstReleaseLeft` |
| `TestAMarkerKeepsNoOtherFileOut`, `TestAnImportThatWasCutOffHoldsUpOthersOnlyForAWhile` | **Reversed on purpose:** a stopped import now keeps other files out until it is repeated or released |
| `TestAMarkerOutranksNothing`, `TestAnEarlyPolicyThatIsLeftOutLosesItsTTL`, `TestAnImportSaysThatAPolicyWhichIsLeftOutWasSetWithoutItsLimits` | No policy is half set any more. `TestAnImportLeavesOutThePolicyOfANewQueueOnABrokenRoute` has the last scene |
| The upgrade tests in `test/runbooks` imported through either release before finalizing | An upgraded node may refuse that, and is then given the same items one by one. The checks of the tenants are unchanged |
| `TestAnImportWithdrawsItsInterimPoliciesAndAnExportOmitsThem` | `TestAStoppedImportShowsInAnExportUntilItIsRepeatedOrReleased` |
