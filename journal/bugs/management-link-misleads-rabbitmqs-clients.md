# The management link refused RabbitMQ's Python client, and told its Go client of an unbind that had not happened

Status: fixed

## How it showed

An independent check of AMQP 1.0 found that 0 of 4 requests of the Python client succeeded. A check of clients unbound with the Go client, got success, and still had messages routed.

## Cause

The Python client puts the body before the properties, against the standard. The Go client names no arguments in an unbind, so it names a binding that does not exist.

## Fix

The sections of a management request are sorted first. An unbind without arguments gets 409 if only bindings with arguments match.
To remove one of those would be a guess: a repeated unbind would then take a binding that the application still needs.

## Test

`gateway`: `TestAMQP10/unbind`, and `TestNoManagementRequestServesAUserWithoutPermissions`, which sends each request with its body first.

## Cost

Each unbind first lists the bindings.
