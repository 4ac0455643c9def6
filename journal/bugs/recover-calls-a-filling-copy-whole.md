# `recover` called a copy complete that was still fetching its messages, and `salvage` could not mend the queue.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A node returned to a backlog of 40,000 messages, and the other two were lost while it fetched them. `recover` said that it had all 40,000, up to the last confirm.
Consumers got 5,000. The queue was then wrecked for good: `salvage` said that nothing was lost, and failed. Only a purge ended that.

## Cause

The count and the time came from the state that a snapshot had brought, without regard to the bodies. And `salvage` counted as unreadable only blocks that a copy had once stored.

## Fix

`recover` says how many bytes the survivor lacks, and then gives neither a count nor a time. It no longer lists the survivor among the copies that are given up. `salvage` counts blocks that were never fetched.

## Test

`core`: `TestARecoveryFromACopyThatWasFillingSaysSoAndCanBeSalvaged`. `cli`: `TestACopyThatLacksMessagesIsNotShownAsComplete`.
`TestARecoveryInTheMiddleOfADrainTakesNoLearnerForWhole` shows the same for a learner, and that a whole voter is preferred to it.
In both of the tester's scenes the messages that are given up and those that are delivered now add up to 40,000, and the drain ends.

## Cost

None.

## Attack

By an independent tester, at `c61ed04`. On real processes, with and without a limit on moves, `recover` said how much the survivor lacked and gave no time. The messages given up and those delivered added up to 40,000, the queue took new ones after a restart, and the drain ended (one run of each). A copy that had not begun to fetch was rightly shown with its 5,000.
