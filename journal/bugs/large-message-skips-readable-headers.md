# A message of over 256 KiB was sent with headers that its reader's library cannot read

Status: fixed

## How it showed

An independent check of clients had py-amqp publish a time in milliseconds, which it writes with the tag `L`. With a large body, amqplib was sent that tag, and dropped its connection at every try. It got 2 of 10 messages.

## Cause

A large message is written a frame at a time, by code of its own. That did not convert the headers for the client's library. Every test of the conversion used empty bodies.

## Fix

Both ways of writing call `terms.shown`. No other place writes a stored header to a client of AMQP 0-9-1. It costs a large message the same scan of its header as a small one.

## Test

`gateway`: `TestALargeMessagesHeadersAreReadableToo`.
