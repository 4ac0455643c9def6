# After a blackout of a million queues, each new leader of the metadata stalls and is deposed

Status: fixed

## How it showed

56 machines with five cells each, a million queues and 200,000 clients lost power, at `97ca09e6`. No confirmed message was lost.
But 29% of the publishes failed for a minute, with 789,000 nacks, and 22,000 connections were closed.
The metadata had nine leaders in 47 s. The loop of at least five took a single turn of 2 to 6.7 s, which began 3 to 5.5 s into its term.

## Cause

A turn takes every message that has arrived, and the leader's heartbeats wait for its end. So any flood that the leader cannot keep up with makes each turn longer than the last.

The flood was of reports. Copies without their records asked for them by reporting, faster than the leader could take that, and so kept it from sending them. [A window for reports](../a-window-for-reports.md) has the evidence.

The flood that we first blamed was of questions about where a queue is. Each session without a leader asks once a second, and gives up after a second.
The window of requests did not hold those back: each call that timed out passed its place to the next, which was sent although it had timed out too.
In a simulation, 80,000 such questions all reached the leader through a window of 1,024. Nine nodes with 60,000 queues in use showed it in the leader's stacks, during waits of up to 1.9 s.

## Fix

[Nodes now wait for receipts for their reports.](../a-window-for-reports.md) At full size the next blackout had no nack, and no leader fell behind by more than 0.13 s. **Queues still took over 30 s to confirm,** where the target is 5.

The changes in the table came first, and did not cure it. Those nine nodes shared four cores with the lab and other tests, and had not recovered when they were stopped, before the changes or after them.
With the changes their leader's loop still fell up to 1.7 s behind in the first 45 s, and 4.3 s later on. So that run shows no gain.

| work | cost, by count | bound |
|---|---|---|
| Questions about where a queue is | one a second for each session | One that has timed out is not sent. While the window is full, the node's own record answers. |
| Requests for the status wait 3 s for a new leader, and were then answered one by one. | 35 to 90 ms each, with 200,000 queues that clients look for | They share one status, and statuses take a fifth of the loop at most. |
| A node's first report takes a pass over all placement groups, but counted only as its bytes. | 6 to 11 ms for each of 280 cells | It now visits only the node's own. |
| Each lease on an exchange with many bindings encoded a MiB, and one entry released them all. | 4 ms for each cell and exchange | Pages are encoded once, and a few are sent in a turn. |

The last was the first guess, and a wrong one: that run's clients did not use those exchanges.

These followed. Each has a test that fails without it.

| change | why |
|---|---|
| A turn takes a break every 100 ms, in which its output leaves. The metadata's leader sends its heartbeats then, with the wait of its unread frames as its lag. | Its peers already waited up to 5 s for a node that says that it lags, but a leader in a long turn could not say so. |
| A question about a queue that nobody has reported makes no track. | Each made one, which every status and each second's look for warnings then visited. |

[Leases and lookups also waited 25 s](../leases-wait-for-a-slow-leader.patch) for a leader that was only slow. We took that back, since v0.6.0 promises a nack after about 10 s.
Both good blackouts at full size ran with it. In the last, no publish waited over 9.2 s, so it was not needed there. In the one before, some waited 18 s, and might have been nacked.

The first plan was to cut the turn short and fire all timers. But a late timer is how the mesh, the sessions and the logins each learn that frames lie unread.
With timers on time, they would have judged silent peers, let a consumer overtake its messages, and admitted a revoked user. So timers still wait, and only the heartbeats do not.

## Test

`base/loop`: `TestAFloodOfEventsIsTakenWithBreaksAndBeforeAnyTimer`. `core`: `TestTheMetadatasLeaderKeepsItsTermThroughALongTurnButNotAnEndlessOne`.
`net/peer`: `TestANodeThatSaysThatItIsBehindIsAwaitedAndDoesNotBlameItsDisk`. `control/controller`: `TestQuestionsAboutUnreportedQueuesLeaveNoTracks`.

`control/controller`: `TestQuestionsThatTimeOutDoNotGetPastTheWindow`, `TestAllWhoWaitForANewLeadersStatusShareOne` and `TestAFloodOfLeasesOnALargeExchangeIsGrantedOverManyTurns` failed without their bounds. The third row has no test.
`TestANodeThatKeepsChangingWaitsForTheLeaderAndThenReportsTheLatest`, `TestReportsYieldToWorkThatClientsWaitFor` and `TestNodesThatAreStillStartingGetTheirGroupsQuicklyFromASecondLeader` are for the window.
