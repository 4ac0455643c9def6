# A test's cluster of RabbitMQ did not form

Status: fixed

## How it showed

In a run of CI at `106bd711`, on a machine with a load of over 250, two nodes of RabbitMQ 4.2 were still starting when a test gave up. Drover had not been started yet.

## Cause

Both were joining the first node at the same time, and RabbitMQ lets them do that only under one lock, with random waits. That is inferred: neither had logged a complaint, and the failure was not made to repeat.

## Fix

Each node serves before the next one starts. No limit of time has changed.

## Test

`interop`: `TestRabbitMQ4FormsACluster`, and every other test with such a cluster.
