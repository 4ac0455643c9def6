# A `monitoring` user could make a queue in another's vhost with `aliveness-test`

Status: fixed

## How it showed

An independent check did so at `5234f1b`.

## Cause

The test ran on a connection that no permission limits.

## Fix

It needs the permissions that RabbitMQ asks for. This was mended after `5234f1b`.

## Test

The case "the aliveness test needs RabbitMQ's permissions" in `interop/daily_test.go`.

## Cost

None.

## Attack

An independent check called it on real processes with no permission, with only `read`, and with all but `read`. Each was refused.
