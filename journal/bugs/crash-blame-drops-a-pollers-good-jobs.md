# `x-crash-blames: oldest` dropped all good jobs of a poller, or of a channel with two consumers

Status: fixed

## How it showed

In an independent check of clients, nine good jobs preceded a bad one, and the worker died whenever it held that. With batches by `basic.get`, or with two consumers on its channel, the delivery limit dropped all nine.

## Cause

Blame went by channel, but the blamed message was kept alone only by consumer. So the channel got the bad job beside it again, and the same good job was charged each time.

## Fix

The leader marks a blamed message's delivery. While a channel holds one, the session gives back what comes for the channel's other consumers, pauses them, and answers its gets as empty.

The queue could have done this if it knew channels. That would add a field to every consumer and to every delivery of a get, and would need a cluster version.

## Test

`broker`: `TestABlamedJobComesAloneHoweverItsChannelTakesJobs` and `TestAConsumerThatStoodAsideForABlamedJobGoesOn`.

## Cost

One bit in a delivery's flags, which an older release neither sets nor reads. A look at an empty map for each delivery and each settlement.
