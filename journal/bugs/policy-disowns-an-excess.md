# A second change of policy lost, or brought back, what a length limit had already taken.

Status: fixed

## How it showed

Found by an independent tester of plain use. A policy cut a queue of 40,000 messages to 10, with a dead-letter exchange. A declare said 10, and the exchange was taken out of the policy. About 24,000 were lost. If the limit was lifted instead, they came back.

## Cause

Messages in cold files die under the settings of the moment at which their page is loaded.

## Fix

A leader holds back settings that move that limit, or take the exchange away, until those messages have died. It waits for no more messages than the queue had. At first it also gave up once none had died for 10 s, which [was a bug](standstill-drops-letters.md).
Without a dead-letter exchange nothing waits: a limit that is lifted in time then still saves what it has not yet dropped.

## Test

`core`: `TestNewSettingsWaitForWhatALimitHasTaken`. In both of the tester's scenes every message reaches the dead-letter queue.

## Cost

The second command waits, and over a large backlog can answer that its change is saved and not yet in force.

## Attack

By an independent tester, at `37202d1`. On three real nodes nothing was lost or came back when the limit was lifted, when the dead-letter exchange was taken out, when the policy was deleted under a publisher (answered in 0.9 s), or when an import replaced it while the queue's leader was killed (answered in 1 s, with the new limit in force afterwards). Each ran once, over 20,000 messages. The wait behind a damaged page, and the answer "saved and not yet in force", were not run.
