# A delete that overtook a transaction's question to the metadata dropped its result

Status: fixed

## How it showed

We found it by reading, and staged it with a slow link to the metadata. A worker publishes in a transaction, and gets the answer to a later method. Then the target is deleted. The commit got `tx.commit-ok`, and left neither job nor result.

## Cause

The gateway asks at the publish whether the queue exists. It took a prompt "no" to mean that the queue had gone before the publish, although the client had seen otherwise. For a queue of which it had no record, it took a late "no" for that too.

## Fix

A method waits until the questions of the channel's open transaction are answered, for at most half a second. If it must go on without an answer, a message without a queue fails the commit.
A client that has had no answer since its publish cannot know that this has left its own socket. A delete in that time may still count as the earlier of the two, as with any broker.

## Test

`broker`: `TestADeleteAfterAnAnswerCountsAsLaterThanThePublishBeforeIt`.

## Cost

A method between a publish and its commit, such as a second `basic.get`, can wait one round trip to the metadata. The commit does not wait.
