# MQTT sessions took their vhost's delivery limit and priorities

Status: fixed

## How it showed

Two independent checks imported a vhost whose default type is quorum. A device that handles one command in each connection got 21 of 50, and the rest went to the quarantine. An AMQP message with priority 9 passed an earlier one.

## Cause

A session's queue stated no type, so it took the vhost's, with its delivery limit and the 32 priorities of a quorum queue.

## Fix

A session states the type classic, as in RabbitMQ. Under cluster version 7, any durable queue with a session's name is also spared the vhost's limit, and ranks all new messages alike. That covers old sessions and old backups.
To rewrite the arguments of a million sessions in the entry that finalizes would have been one long turn, so the rule goes by the name, and the sweep for policies applies it.
A queue's order is fixed at birth, since its stored messages have ranks. `Order.IsLevel` keeps the ranks, and puts every new message in the default line.

## Test

`core`: `TestASessionTakesNoDefaultOfItsVHost` and `TestTheUpgradeMendsTheSessionsThatHaveTakenDefaults`. `interop`: the scene `imported`.

## Cost

A policy for `quorum_queues` no longer reaches new sessions. A message with a low priority that was stored before the finalize can still be passed. A policy with `delivery-limit` still applies.
