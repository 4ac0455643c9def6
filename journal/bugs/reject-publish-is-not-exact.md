# Three kinds of message can pass a `reject-publish` limit, which P20 calls exact

Status: open

## How it showed

An independent check of the promises found it by reading, and the tests below stage each kind. Nothing is lost.

## Cause

Each is new since v0.4.0, and is the price of another fix.

| what passes | by how much | v0.4.0 | if it were refused |
|---|---|---|---|
| [The results of a job whose queue was deleted](large-commit-loses-a-deleted-sources-result.md) | to twice the limit, and one commit more | refused the commit | Job and result are both lost. P195 and P210 forbid that. |
| [A restore](restored-full-queue-drops-messages.md) of a queue under its own limit | to what the saved queue had, with what its consumers held | stopped at the limit | Messages of the backup are left out. A requeue passes the limit in the same way. |
| [Broadcasts to a subscriber whose node is down](dead-subscriber-nacks-a-broadcast.md) | up to five minutes of them | had deleted the queue | Publishers are nacked meanwhile, and a paused subscriber misses what was sent without confirms. |

In v0.4.0 the limit was already passed by delayed messages that are due, and by a commit's messages that were saved.

## What is left to try

Nothing was built. The first two are needed to avoid a loss. The third avoids nacks, and [nacks for such a queue caused losses](undecided-routes-lose-messages.md) when they were tried for hash exchanges.
The excess could wait outside the queue's count, but it would take the same room.

## Test

These are expected to fail: `TestALengthLimitIsExactForADeletedSourcesResults` in `broker`, `TestALengthLimitIsExactForARestore` in `backup`, and `TestASilentSubscribersLengthLimitIsExact` in `core`.
