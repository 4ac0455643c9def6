# The mover harms neither broker, or takes nothing

## The problem

The mover was an ordinary consumer and publisher, and [five rounds of rules](bugs/migrate-spends-the-last-attempt.md) had tried to make that safe. Independent checks still lost 80 of 80 messages
to one unreadable message, 50 of 50 to one kill, and 500 of 3,500 to a publisher at RabbitMQ. Each rule held within one run, and rested on a count that others could change.

## Delivery attempts

| option | verdict |
|---|---|
| A Drover source does not count the mover | **Chosen.** An earlier entry says that this changes what nodes apply. That guess was wrong: the gateway picks the outcome, and `Return` has always counted nothing. It took one flag on the channel |
| Open a window of 1 after a loss | Kept only to find the message that breaks the consumer. It would still wear that one out, and does nothing against a kill |
| Refuse only a limit without a dead-letter exchange | One unreadable message would still send its whole window to the dead-letter queue, and that route may lead nowhere |
| The mover lifts RabbitMQ's limit itself | It would change a live broker's policies unasked, displace other operator policies, and stay behind after a kill |
| Refuse every limit at a source that counts, and name the way out | **Chosen.** On 4.2.5 an operator policy of -1 lifts the default, and leaves the queue's own policy in force. The mover does not copy one that has its name |

An empty queue does not fail, or every run from RabbitMQ 4 would. It is not probed either, since a probe can take a message. Its report and its count of consumers decide the last count.
A quorum queue counts a client that holds a message from `basic.get` as a consumer, which a classic one does not.

The cost: a move from RabbitMQ 4 needs one more command for each vhost, and a limit in an argument needs consent.

## Length limits at RabbitMQ

To count before each batch would only narrow the race with other publishers. Only a refusal by the target ends it, so the queue fails unless its overflow refuses.
The settings are read again before each turn. A limit that is set during a turn drops what it would have dropped just after it, so nothing watches for that.

## One comparison of the two brokers

`Endangered` asked which policies the target has. The mover now also resolves each queue as each broker would, and compares the settings: every difference is named, and four kinds fail the queue.
The dry run feeds the same code with predicted definitions: the rehearsal's for Drover, and the two exports merged for RabbitMQ.
A length limit or a delivery limit that only the target has is named and not refused. The first drops no moved message, and the second needs a failing application.

## No rounds

All queues shared one round, so any queue that waited held up the rest. Each now has its own turns. A turn ends after two seconds in which the source counts messages and delivers none.
