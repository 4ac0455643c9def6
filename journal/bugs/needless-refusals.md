# Slow metadata can refuse what should pass

Status: fixed

## How it showed

An operation was refused just after its user's rights were widened through another node. [A commit that names a queue deleted long before](commit-fails-for-a-queue-deleted-long-before.md) failed once the metadata took 0.25 s. Nothing was lost, and a repeat passed.

## Cause

A node judges by its own copy of the rights. A changed permission already waited for every node, since it may take something away. The deletion of a topic permission, a new tag and an operator's first permission in a vhost did not.

A late answer that a queue is missing did not say whether it had gone before the publish or after it. The commit had to assume the worse.

## Fix

Those three grants now wait up to 3 s for the nodes that are up, and never fail. New users and first permissions of applications still wait for nobody, since [their logins ask](login-refused-after-its-permission.md).
To ask the metadata before each refusal was the first idea. It needs a wait and a second try at some thirty checks, one of them in every publish.

The metadata's leader says for how long a missing name has had no lasting queue, from a fixed table of the times of deletions. If that is longer than the question took, the queue was gone at the publish.

## Limits

The time begins with the leader's term, and names share the table's 4,096 slots. So a commit is still refused if a slow answer meets an election or another deletion in its slot, or if no answer comes. The node cannot tell then whether a result is lost.

## Tests

`broker`: `TestSlowMetadataFailsNoCommitForAQueueDeletedLongBefore`. `controller`: `TestALookupSaysForHowLongItsNameHasHadNoQueue`, `TestAGrantThatOpenSessionsCanUseIsAnsweredOnceEveryNodeKnows` and `TestAGrantDoesNotFailForADeadNode`.

## Cost

Those grants take one report of each node longer.
