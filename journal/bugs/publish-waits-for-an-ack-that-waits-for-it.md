# A publish waited half a second for an ack that was waiting for company

Status: fixed

## How it showed

Seed 45 of the simulator's upgrade storm did not come to rest, once [every commit asked its targets](delete-drops-a-commits-result.md). Each commit took 720 ms on a network of 20 ms, of which 500 ms passed before its `Vet` was sent.
We first took that for the price of the further entry.

## Cause

A leader keeps an ack for up to 500 ms, until a message joins it. Meanwhile the ack counted in its gateway's account for sending. That seed's account was so small that the next message could not be sent.
A node that is throttled, and has acks waiting at some hundred queues, could meet the same.

## Fix

A command that waits for company costs nothing in that account. It never waited for the account itself.

## Test

`queuehost`: `TestAnAckThatWaitsForCompanyKeepsNoPublishFromBeingSent`.

## Cost

None.
