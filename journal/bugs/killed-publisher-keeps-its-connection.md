# A killed client without heartbeats kept its connection for as long as its publishes waited

Status: fixed

## How it showed

An independent check of [acks behind publishes](../acks-behind-publishes.md) killed six such publishers during their queue's outage. Their connections stayed until it ended, with all that they held.

## Cause

The node had stopped reading, so the end of the stream waited behind the client's publishes, in the client's own kernel. That kernel still answers keepalive probes.

## Fix

A connection whose reader has waited for 10 s is sent a heartbeat, and another every 10 s. A closed socket answers data with a reset, so the next write fails.

## Test

`gateway`: `TestAClientWithoutHeartbeatsThatDiesWhileItsPublishesWaitLosesItsConnection`.

## Cost

A client that has turned heartbeats off can get one while it is not being read. If it closes its socket without AMQP's close, its unread and unconfirmed publishes are dropped, as those of a client with heartbeats are.
