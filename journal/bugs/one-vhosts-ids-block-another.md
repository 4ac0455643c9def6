# One vhost's remembered IDs blocked another vhost's queue

Status: fixed

## How it showed

An independent check of limits under stress filled the account of IDs from 500 queues of one vhost. Another vhost's only queue was then blocked with 130 KiB of 64 MiB.

## Cause

The account was divided by the number of copies. So was that of priorities and delays, by a second piece of code.

## Fix

One type serves both, and the account of waiting messages. It divides among vhosts first, and then among a vhost's copies.

## Test

`queuehost`: `TestOneVHostCannotUseUpAnothersShareOfAnAccount`.

## Cost

A vhost that comes late may take its share before the first one's IDs have expired. With two vhosts the account can thus reach one and a half times its limit, and with ten about three times.
