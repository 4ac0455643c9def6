# Letters were restored without their route, and dropped

Status: fixed

## How it showed

An independent check of backups restored one queue first, and then everything. 110 of 500 messages came back. It also deleted two exchanges during a backup, after 200 messages had passed them, and none of those came back. An independent stress test lost every rejected message of a queue whose dead-letter key was Latin-1.

An independent check of the operator's tools lost 500 messages because a monitor's probe had made a new vhost look used, so that the policy with their route was left out. It also lost the letters and the renamed queues that a recovery of the metadata was keeping.

## Cause

Nothing compared the routes that a message needs with those that it gets. A backup exported them after its captures, `--queue` left them out, and JSON changed arguments that are not UTF-8.

## Fix

One walk over two sets of definitions now serves both commands. A backup makes another pass if a route of its messages has gone since the previous export. A restore keeps a queue still, and leaves its letters in the backup, until the route is back.

Exports have the exact arguments of queues and exchanges where JSON would change them. For a backup of v0.4.0, the key comes from the queue's snapshot, so an empty queue's stays changed. A backup records that letters were waiting for a forgotten route, and its restore begins that wait again. A queue with a recovery's name keeps its messages as before.

## Test

`backup`: `TestLettersStayInTheBackupUntilTheirRouteIsBack`, `TestARouteThatIsRetiredDuringABackupCostsAnotherPass`, `TestAQueueStaysStillIfThePolicyThatRoutesItsLettersIsLeftOut` and `TestADeadLetterKeyThatAnOldBackupHasChangedIsTakenFromItsSnapshot`. `rabbit`: `TestAnExportKeepsArgumentsThatJSONWouldChange`. `meta`: `TestARestoreKeepsWhatARecoveryWasKeeping`.

## Cost

Each command exports the definitions at least once more. The walk routes no message, so a missing binding that no letter would take can hold a queue too.
