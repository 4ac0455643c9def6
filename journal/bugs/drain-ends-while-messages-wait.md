# A drain of an AMQP 1.0 link ended empty while messages waited

Status: fixed

## How it showed

An independent check of AMQP 1.0 paused a consumer's node. Its next drain brought 0 of 90 waiting messages. On a queue with keys, a drain behind a result and an ack ended after 1 of 20 jobs.
A check of clients saw one end during the handover of a single active consumer.

## Cause

The queue's answer did not tell "no more" from "no room". After a fence, repeats of the messages that the client held took the room and used no credit.
The question could also pass an ack that waited for a publish. And the queue forgot that a handover ends by itself.

## Fix

A drain ends only on an answer for which the consumer had room, to a question that followed all of its settlements. The gateway knows both when it asks, so no format changes.
From cluster version 4, the queue says that more will follow while a handover holds messages back.

## Test

`broker`: `TestADrainAfterAFenceBringsTheMessagesThatWait`, `TestADrainWaitsForTheAckThatFreesAKey` and `TestADrainWaitsForTheHandoverOfASingleActiveConsumer`.

## Cost

A drain that has credit left waits for the publishes ahead of its link's acks. That [hung a client](drain-waits-for-another-links-message.md), and has been narrowed.
