# Poison messages can fill the quarantine, and so block their vhost

Status: open

## How it showed

The quarantine counts for `max-stored-bytes`. A queue with a delivery limit and no dead-letter route, as an import from RabbitMQ 4 brings, fills it until publishers are blocked.

## Cause

[A delivery limit never drops](../a-delivery-limit-never-drops.md), and the quarantine has no bound of its own.

## Fix

Not built: a share of its own, and a warning for an imported queue whose route never works.

## Tests

`broker.TestPoisonMessagesDoNotFillTheirVHost`.
