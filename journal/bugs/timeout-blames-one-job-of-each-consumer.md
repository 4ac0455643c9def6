# With `x-crash-blames: oldest`, a timeout charged one job of each consumer

Status: fixed

## How it showed

An independent check of AMQP 0-9-1 let four consumers of one channel time out, and several messages were charged. A close of the same channel charged one.

## Cause

The queue charges the first delivery of each command, and the gateway did not control where a command ended. Pausing each consumer began a new one.
For the same reason a channel with over 1,024 deliveries had several charged, and two channels that closed together could have only one.

## Fix

All consumers are paused first. `session.Charge` then gives one channel's charged deliveries one command of their own, whatever their number.
Consumers that were not late are no longer charged when the timeout closes their channel. Nor is a delivery of which nothing was written.

## Test

`broker`: `TestEachWayOfEndingChargesOnlyItsCulprits`, `TestACrashChargesTheOldestOfEachChannelHoweverManyItHolds` and `TestATimeoutChargesNothingOfTheChannelsOtherConsumers`.

## Cost

That command has about one byte for each delivery, and no bound but the channel's deliveries.
