# To delete a queue whose name ended in a carriage return deleted the queue without it

Status: fixed

## How it showed

A script with DOS line ends made such a queue over HTTP. Its deletion took `orders`, with 100 confirmed messages.

## Cause

Channels drop line ends from names, as RabbitMQ's do. An administrator's declarations and imports kept them, and the deletion went through a channel.

## Fix

The metadata refuses a queue or an exchange with a line end in its name.

## Test

`broker`: `TestNoNameHasALineEnd`.

## Cost

Such a declaration over HTTP gets 400, and an import skips it.

## Attack

An independent check found that a purge of `orders\r` over HTTP still emptied `orders`, on real processes. Such a request, like a get, now gives 400: `TestANameWithALineEndStandsForNoOtherQueue` in `rabbit`.
