# A very large or mixed commit whose source was deleted and whose target is full loses both job and result

Status: fixed

## How it showed

[The fix for smaller commits](full-target-loses-a-deleted-sources-result.md) left this case, and an independent review staged it. The client is told that the commit has failed.

## Cause

A commit that is too large to be atomic stores its messages as ordinary publishes, which a length limit refuses. Its job cannot come again.
A commit whose oldest delivery is from a live queue is refused too, since the deleted one may have held only a reply. If that was a job, its result is lost.

## Fix

A commit that is too large, for one entry or for its vhost, first asks its sources. If one is deleted, it asks its targets as a smaller commit does.
From cluster version 4, a commit with any deleted source marks those questions, and a target that has at most twice its limit takes the whole commit.
Otherwise the commit withdraws, and starts over after a pause. So a mixed commit stays atomic, and a client that deletes each of its sources can no longer fill a target without bound.

| option | why it lost |
|---|---|
| Tell a reply from a job, by `reply-to` or by the order of deliveries | It is a guess, and a wrong one loses a result. |
| Wait until the commit fits | A batch that is longer than the limit never does. |
| Store a mixed commit in part | It [doubled a live job's results](deleted-reply-queue-doubles-results.md). |

A commit with a live oldest job, a deleted source and a deleted *target* still has no effect. Drover does not know which job made which message, so any message that it stored could be a second result of the live job. [Its messages go to the quarantine.](refused-commit-loses-a-deleted-sources-result.md)

## Test

`broker`: `TestNoLengthLimitRefusesALargeResultOfAJobThatCannotComeAgain`, and the tests after it in `orphans_test.go`.

## Cost

A large commit waits for one more entry of its source.
A worker that acks a reply from a deleted queue can take a target past twice its limit by one commit, and then waits where it used to be refused. If it leaves meanwhile, its commit has no effect.
