# A queue that was declared while a policy was set started without it, and dropped messages after both were answered

Status: fixed

## How it showed

An independent check of routing declared queues while it set a policy that exempted them from a TTL. Of 900 messages that were published after both answers, 12 to 18 were dropped. Nothing had failed.

## Cause

The leader matches a declaration against the policies before it proposes it. A policy that came in between swept the names that existed, and was answered. The queue was then made with its old match, and was put right one entry later.

Reading found two relatives. A sweep's match is ignored if the matched policy is replaced meanwhile, but the sweep still answered its waiters. So the deletion of one policy was answered while the edit of another kept the queue under the first.
And a policy did not wait for a queue whose record a higher policy had reached first, although the queue still acted on one that both outranked.

## Fix

The sweep that answers a policy [begins only after the declarations that are on their way](../answering-a-policy.md). A sweep that may have had a match ignored hands its waiters to the next.
A policy that is set waits for every lagging queue that its pattern matches.

## Test

`controller`: `TestAQueueThatIsDeclaredWhileAPolicyIsSetHasItOnceBothAreAnswered` and `TestADeletedPolicyHasLeftItsQueuesAlthoughItsSuccessorIsEdited`. `core`: `TestAPolicyWaitsForAQueueThatHasMissedAHigherOne`. `sim`: the storm `Policies`.

## Cost

The answer to a policy waits for the declarations that came before it. That is usually one entry, and up to 4.4 s just after a node has died.
