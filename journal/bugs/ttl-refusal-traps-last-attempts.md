# `migrate` took messages on their last attempt, and then refused them for their TTL

Status: fixed

## How it showed

An independent check of moves gave `--allow-last-attempts` for a queue at RabbitMQ 4.2 or v0.4.0, with a delivery limit of 0, a TTL from a policy, and a dead-letter exchange that had no binding for the messages' key. The mover took the messages, refused them, and kept them for ever. After a kill, 0 of 100 were left.
With `--follow` it took and refused them once a second, which used up any limit. No release had this.

## Cause

[The check of each message's route](move-expires-old-letters-into-nothing.md) came after the message was taken. Its error also counted as a hindrance, which `--follow` tries again. And a dry run did not see a TTL that a Drover would take from a policy.

## Fix

Where a delivery costs an attempt, no message is judged for its TTL or its form. The queue fails before anything is taken, also in a dry run, unless the route keeps a letter of any key and headers.
Elsewhere a refused message fails its queue for the rest of the run.

To let the refusal give way for a last attempt, as that for priorities does, would have sent the message to where it is dropped.

## Test

`interop`: `TestNoMessageIsRefusedForATTLAtTheCostOfAnAttempt`. `migrate`: `TestNoMessageIsMovedThatANewTTLWouldSendNowhere`.

## Cost

Such a queue needs `--allow-new-ttl` if keys or headers decide its letters' route, even if all of its messages have a bound key.
