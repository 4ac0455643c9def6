# A backup could not read queues that were born idle and never used

Status: fixed

## How it showed

An independent check of `dfbe1503` imported 6,000 queues and made a backup. That read 1,500, tried the others for two minutes, and ended as partial. No fault was needed, and no release had the bug.

## Cause

A queue that is [born on a shelf](../births.md) stores its state as no bytes, which `queue.Restore` takes for a new queue. The shelf handed the backup those bytes. But in an answer, no state means "ask another node".
The test of seats in backups read only queues that had a message. The simulator's `TestBackupsOfShelves` first reached the case on the day of the fix.

## Fix

`queue.SpelledOut` gives such a seat the state that a running copy would encode. Storing that in each seat would also have worked, but costs its bytes for every new queue, on disk and in each offer.

Such a queue's state also lacks its settings, which reach its log only with its first command. Reading the code for that found two wrong answers, which the first bug had hidden:

- A backup did not look past an unused queue for a dead-letter route that was retired meanwhile. It could keep a message in its source, without the route that the message had taken.
- A restore's dry run missed the length limit of an unused queue, and promised messages that the restore then could not place.

Both now take those settings from the definitions. And `/v1/state-hashes` hashed the empty bytes, so a seat could differ from an equal copy that was awake. It now spells the state out too.

`TestABackupReadsQueuesThatWereNeverUsedAndWakesNone`, `TestARouteThatIsRetiredBeyondAnUnusedQueueCostsAnotherPass` and `TestADryRunKnowsTheLimitOfAQueueThatWasNeverUsed` each failed without its change. The hashes have no such test. On real processes, 19 peeks made 19 of them differ before the fix, and none after.

## What else was tried

Three processes had 6,000 queues, once unused and once asleep with a message each. Every count and exit code was right.

| | copies woken, of 18,000 |
|---|---|
| backup, also with a node killed and after all were killed; listings, export, `explain`, a restore's dry run, `inspect` and its salvage | none |
| `peek`, `purge`, `salvage`, `move-back`, a queue's deletion, `safe-to-stop` | under 20 |
| a policy for all, the vhost's deletion, a restore of messages, `migrate` and even its dry run | all that sleep |

A recovery of the metadata and of all 6,000 queues from one node kept every message, and an unused queue's limit.

A backup of 100,000 queues, unused or with a message each, woke none, also beside a paused node and just after a restart. It took 8 to 10 s, with all three nodes and the command on three shared cores.
Reading the queues was about 2 s of that. The rest is listing them and exporting the definitions.
