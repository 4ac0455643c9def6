# `drover recover` said that the best copy held 0 messages, when it held 100.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. The majority was lost just after the last confirms, and the count was wrong for 7 queues of 9. The recovery kept every message, but an operator might have deleted such a queue instead.

## Cause

The count and the time were those of the entries that the survivor had applied. A follower also has entries that it does not know to be committed, and the recovery keeps those.

## Fix

The command shows such a count as `?`, with the messages that are applied and the number of later entries. Its JSON has `unapplied_entries`. Only applying those would give the true count, and that cannot be undone.
The time stays the one up to which the copy is sure to be complete, which errs on the safe side.

## Test

`TestAnAssessmentSaysThatItsCountLeavesOutEntries`, in `internal/server/core`, and `TestACountThatLeavesOutEntriesIsNotShownAsCertain`, in `internal/server/cli`.

## Cost

None.

## Attack

By an independent tester, at `57976e6`. The table shows `? (0, then 1 entry)` for queues that hold 100. The JSON still says `messages: 0`, so a script must read `unapplied_entries` too.

That is mended: `messages` is then left out, and `applied_messages` has the number. `TestARecoveryGivesNoCountThatLeavesOutEntries`, in `internal/server/node`, shows it.
