# Tests that changed with the ends of connections, and with the counters

| test | what changed | why |
|---|---|---|
| `core`: `TestAfterAnyPauseARequestAppliesUnless…`, `gateway`: `TestAChangeThatArrivesWithItsHangUp…`, `interop`: `TestAfterAPauseAnAbandonedRequest…` | They required that a purge, delete or unbind with `no-wait` is carried out after a hang-up. They now require that it is not, and have new names. Declares and binds are judged as before. The first has one more client, which stays connected. | They required [a loss](../bugs/late-no-wait-purge-takes-later-messages.md). |
| `interop`: `TestCountsOfAcksAndRedeliveriesOutliveADrainAndKills` | After all nodes are killed it asks only the queue, and no longer its vhost and the overview. It still asks all three after the drain. | Those two are [now the gateways' counts](../bugs/overview-counts-copies.md), which a restart clears, as in RabbitMQ. The manual promised it only of queues. |
| `rabbit`: `TestOnlyRedeliveriesThatAreAcknowledgedShrinkAQueue` | Its two cases are now in `controller`'s `TestGrowthIsTheChangeInDepthHoweverMessagesLeave`. | The formula that it tested is gone. |
| `cli`: `TestARollPassesAPendingFinalize…` | It plays versions 6 and 7, and not 5 and 6. | Version 5 is no longer served. |

## `figures.js` of the console

It required the words "at least 0" for a count of blocked keys that is only a bound. Those words were reported as a fault, so it now requires "not known yet".

## `TestAQueueThatIsLedFromOutsideItsGroupGetsAPlacementOfItsOwn`

It is new in this release, and failed once another change had shifted its nodes' IDs. The plan then chose the outside leader as the group's new member, so the queue rightly stayed in its group.
The scene now drains that leader too, so that it stays outside. It still fails without its fix.
