# A single active consumer's successor got later messages first, if a short fault fell between a cancel and a close.

Status: fixed

## How it showed

Found by an independent tester of this round's fixes. A consumer held messages 0 to 4 and called pika's `close`, while its node could not hear its peers for 1.5 s. Its successor got 5 to 14
and then 0 to 4, on 10 queues of 10. The same happened when the channel also consumed a queue whose leader had fallen silent.

## Cause

The [successor's wait](single-active-handover.md) of 500 ms counted from when the queue applied the cancel. The client closes only once all its cancels have been answered, so Drover's own delay used the time up.

## Fix

The queue no longer times the wait. It ends when the messages are settled or back, or with a `Keep` from the consumer's node. That is sent 500 ms after the channel's last cancel has been answered,
and later if the node has just stood still. The cancels of consumers that start afterwards do not put it off. If the node dies, its fence gives the messages back.

## Test

`broker`: `TestASingleActiveConsumersSuccessorWaitsForACloseThatAFaultHoldsUp`. `queuehost`: `TestAHandoverOutlastsAFaultOfTheCancelledConsumersGateway`.
`TestLaterConsumersThatComeAndGoDoNotKeepASuccessorWaiting` shows that the wait ends.

## Cost

The successor of a consumer that cancels and keeps its messages waits a round trip longer, and up to 3 s more for each further cancel of that channel that meets an outage. If the node dies in that time,
it waits for the fence. A queue's log has a new command and a new result, and its snapshot one field fewer.

## Attack

By an independent tester, at `858eb14`. The finder's scene kept the order on 10 queues of 10, and in about 1,800 handovers of twelve kinds (keep, close, drop, partial ack, open transaction and others), two thirds of them in runs with kills, stops, pauses and cuts, every successor started: after 0.5 s without a fault, and within 10 s with one. It also started on 20 queues of 20 each when the cancelled consumer's node was killed, restarted or paused during the wait, when two other nodes were killed, and after three nodes of five were down for 36 s.
