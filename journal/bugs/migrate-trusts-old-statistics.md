# `migrate` exited with 0 while RabbitMQ still held messages

Status: fixed

## How it showed

An independent check set `collect_statistics_interval` to 60 s, as RabbitMQ's manual suggests for large sites. A polling worker held 10 messages, and the mover called the source empty.

## Cause

The mover took the statistics to be at most 11 s old. It asked the queues themselves only if all were classic.

## Fix

The last count always comes from the listing that asks the queues. With that interval on 4.2.5, it showed a classic queue's message at once and a quorum queue's within 4 s, while the statistics took 10 s.
The statistics can only raise a count, or say that it is unknown.

## Test

`migrate`: `TestRabbitMQsStatisticsDoNotHideWhatAQueueHolds`.

## Cost

One more listing of the queues at the end.
