# A full queue was said to be empty, when it had lost its majority and the metadata its leader

Status: fixed

## How it showed

Two nodes of five died, one of them the metadata's leader. For 11 of 14 queues without a majority, a declare answered 0 messages where there were 50.
`/api/queues`, `/v1/queues`, `drover explain`, the console and the metrics said the same.

## Cause

The metadata's leader keeps counts only in memory, as queues' leaders report them. A new one began with zeros, and served them as counts.
For a moment it also knew of no warning, and so called any cluster healthy.

## Fix

A queue is *uncounted* until it is declared, or one of its leaders reports, in the metadata's present term. A follower's count is not used, since it may be of any age.

- A declare waits up to 30 s for the queue or the metadata to know, and is then refused with 541. One with `no-wait` has no counts, and succeeds.
- The HTTP API leaves the counts out, as RabbitMQ does, and the totals that would include them. The commands and the console show `?`.
- `/v1/status` and the metrics say how many queues their totals leave out.
- A new leader of the metadata gives the nodes up to 3 s to report before it answers for the status or lists queues.

## Test

`TestAQueueThatLosesItsMajorityWithTheMetadatasLeaderIsNotSaidToBeEmpty`, `TestADeclareNeverAnswersWithCountsThatNobodyKnows` and `TestCountsThatAreNotKnownAreNotShownAsZero`.

## Cost

An application that declares such a queue as it starts now fails after 30 s, where it used to be told "empty" after 3 s. Scripts must allow for missing counts.

## Attack

An independent check read the commands, the HTTP API and the metrics of a real cluster in this state, and the console in a browser. Nothing crashed. Zeros were still given for `message_stats`, the overview's consumers, the console's rates, and a dead node's
`disk_free` and size in `drover status`; they are now left out or shown as `?`. `/v1/status` calls such a node `unreported`, and the metrics leave out its bytes.
A purge or delete of such a queue blamed the metadata, and pointed to `drover recover --metadata`. It now points to the queue (`TestASilentQueueIsNotBlamedOnTheMetadata`).
