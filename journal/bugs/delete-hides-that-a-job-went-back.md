# A job can leave two results if its queue is deleted while a worker's node is cut off

Status: fixed

## How it showed

We found it while fixing [the commit of a deleted source](cancel-before-commit-loses-jobs-and-results.md). A queue takes a job back from a node that is cut off, another worker commits it, and the queue is deleted. The node returns, and the first worker's commit stores its result too.

## Cause

A node hears of a fence only from the queue. Neither a seal nor the metadata said which deliveries were held at the end.

## Fix

A seal's answer carries the session's last fence. From cluster version 4, the leader of a sealed queue also saves its last fences in the metadata, and no copy tells anybody of the seal before that.
So the record cannot go first, whoever deletes it. The metadata gives the fences with its word that the queue is gone.

| option | why it lost |
|---|---|
| Refuse every commit whose source is deleted | It was built, and lost jobs and results in plain use. |
| Remember the fences on the former copies' nodes | It was built. A restart forgot them, and the worker's node could not wait for a dead one. |
| Put the fences in the command that deletes the record | Seven places send that, and each would have to learn them first. |

## Test

`broker`: `TestADeleteDoesNotHideThatAJobWentBackIfNoFormerCopyAnswers` and `TestNoRecordIsDeletedBeforeItsQueuesFencesAreSaved`. `core`: `TestAPausedNodeLearnsThatADeletedQueueHadTakenItsDeliveryBack`.
On three processes, with the worker's node paused and the other two restarted, the job left two results before the fix and one after it.

## Cost

The end of a queue that has had a fence waits for one more entry of the metadata.
The metadata keeps the latest 32,768 fences, which take about 1 MB, and leaves out those of nodes that have restarted. A node whose cut outlasts so many later ones [refuses such a commit](forgotten-fence-doubles-a-result.md).
