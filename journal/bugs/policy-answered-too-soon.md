# A limit that had been lifted dropped messages that were published after the command had succeeded

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. One node stalled for 0.4 s while `drover policy delete` lifted a `max-length`, and exited with 0.
Of 500 messages that were published and confirmed afterwards, 90 were dropped by that limit, in 7 tries of 12.

## Cause

The answer waited for the queues' records, but a queue acts on the settings in its own log. Nothing ordered the record's way to the leader before a later publish.
The answer was also a success if it had merely waited for 5 s.

## Fix

A copy reports whether it has applied its record's settings. Those are then committed, and so precede all that any leader is asked later.
The answer waits for that from each queue that the command concerns ([controller/lag.go](../../internal/control/controller/lag.go)). If none of the rest reports for 5 s, or after 15 s in all,
it is a 503 which says that the change is saved, and names them. Its code is `incomplete`, as a revocation's now is too, so the command line no longer adds advice on recovering the metadata. A repeated command waits for the same queues. The status is not converged while any queue lags.

Publishes could carry the revision that they need instead. But every gateway would have to hear of the change first, and expiry needs no publish.

## Test

`core`: `TestALiftedLimitIsOutOfForceWhenTheCommandIsAnswered` and `TestAPolicyCommandNamesTheQueuesThatLackAMajority`.

## Attack

An independent tester repeated a `drover policy delete` that had failed with that 503. It found no policy, and exited with 0 at once. The limit then dropped 19 of 20 confirmed messages.
A deletion that finds no policy now waits for the same queues, and says 404 only once they have confirmed. `TestARepeatedDeleteOfAPolicyWaitsForTheSameQueues` shows it.

The same tester found that a dead node made commands fail needlessly, in two ways. One that matched a temporary queue there failed until the node was back. The answer now leaves out
such a queue once its node has been down for 25 s, by when a node that is cut off has let its clients go. A group of nodes that is cut off with some queue's majority keeps its clients, so
the answer [does wait for a temporary queue there](policy-passes-over-an-island.md). `TestAPolicyCommandDoesNotWaitForTheTemporaryQueueOfADeadNode` shows the fix.

And after a change of the metadata's leader, every policy command in the vhost failed. A queue's record now keeps a bit for the name of each policy that it has lost, so the new leader
waits only for the queues that may have had the policy. That made the format of the metadata 8. `TestANewLeaderWaitsForNoQueueThatAPolicyNeverConcerned` shows it.

## Cost

The format of the metadata is now 5. A policy command takes a commit in each changed queue and a report longer, which is about 50 ms. It gives a 503 where it used to claim success. A new metadata leader does not know which policy
a queue has missed. So while a queue whose settings have ever changed has no copy that can confirm them, a command on any policy that it has had then gets that 503. So does one whose name shares a bit, of 64, with a policy that it has lost.

## Attack

By an independent tester, at `d512050`. Only the original script was run again: nothing was lost in 12 tries.

By an independent tester, at `858eb14`. A repeated delete fails until the cut has healed, and loses nothing (2 of 2); an unrelated policy succeeds under a new leader; and a temporary queue lost nothing when its node was killed, paused, or cut off by a firewall that drops. But a live node behind a firewall that rejects is taken for stopped: the command succeeds within 5 s, and the old limit then drops 19 of 20 confirmed messages (5 of 5; none before the fix).
That is mended: a refused connection no longer counts as a stop, and the tester's script loses nothing. So a policy command that concerns a dead node's temporary queue fails for the first 25 s.

By an independent tester, at `6a83c7e`. With a node cut off by a firewall that resets, rejects or drops, the policy command failed until 25 s had passed. By then that node had closed its client's connection, so nothing was confirmed under the old limit (one run of each).
