# MQTT's sessions that came from RabbitMQ, or went there, were present and deaf

Status: fixed

## How it showed

Three independent checks imported RabbitMQ's export. Devices were told that their sessions were present, did not subscribe again, and got nothing for topics with a dot or for QoS 0. On the way back a subscription with a dot stopped matching.

## Cause

RabbitMQ spells both `a/b.c` and `a/b/c` as `a.b.c`, and has a second queue for QoS 0. Drover swaps dots and slashes. Only the mover from RabbitMQ left sessions out.

## Fix

An import leaves RabbitMQ's sessions out, and lists that, so devices subscribe again. On the way back each binding gets RabbitMQ's spelling and QoS 1. A subscription with a dot is listed, since its messages then come under another topic.

## Test

`rabbit`: `TestOnlyRabbitMQsSessionsAreLeftOutOfAnImport`. `migrate`: `TestASubscriptionGetsRabbitMQsOwnBindingOnTheWayBack`.

## Cost

An import of a RabbitMQ with sessions exits with 3. What is published at Drover before a device first subscribes there does not wait for it.
