# After an upgrade, `drop-head` could drop the newer of the retries that were already waiting

Status: fixed

## How it showed

An independent check of applications had ten messages fail in reverse order under v0.4.0, upgraded and finalized while they paused, and published five more. Of 0 to 14, a limit of 10 kept 0 to 4 and 10 to 14.

## Cause

A message that left its line before cluster version 4 [has no ordinal](../drop-head-by-age.md). Such messages go before all later ones, but among themselves in the order of their pauses, as in v0.4.0.

## Fix

A queue counts its ready messages that have no age, from its first entry of version 4 on ([queue/ageless.go](../../internal/queue/ageless.go)). A limit drops nothing until the newer messages alone fill it, and then drops all of them.
If the queue has used priorities, that covers all its messages from before the upgrade, since one that has left its line may be newer than one that has not.

These were weighed by reading the code, and not built.

| option | why not |
|---|---|
| Order them by their first delivery | v0.4.0 overwrites that number with the time at which the pause ends. |
| Order them by the index of their entry | It would mend the case in which none has been spilled. A spill replaces the index by an address, and a pause line's addresses are in order of failure. |
| Drop none of them | The queue would have to drop still newer messages, or exceed its limit. |

So for a spilled message, v0.4.0 has stored nothing that gives its age.

## Attack

An independent review ran two histories on the state machine of v0.4.0: A is published before B, or after it, and both times B fails first. Once the pause line was spilled, the snapshots and the pages were equal byte for byte, and named no entry of the log.
Without the spill they differed. So it stands that no rule can both keep the limit exact and drop the older.

It does not follow that the wrong message must be lost. We had thought that sparing these messages would pass the limit without bound, but no more of them can arise, and all are older than the rest.
So a queue can drop nothing until its excess covers all of them that are ready, and then drop them together. It would pass its limit by less than their number, until they have gone.

## Test

`queue`: `TestDropHeadKeepsTheRetriesFromBeforeAnUpgradeUntilAllMustGo`. `TestEveryPromiseHoldsUnderAnySettings` no longer excuses the drop of a message from before the upgrade.

## Cost

Such a queue can pass its limit by those messages, once. When they are dropped together, their dead letters are in no particular order.
