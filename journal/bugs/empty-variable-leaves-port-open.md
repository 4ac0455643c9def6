# `DROVER_AMQP=""` left the plain port open

Status: fixed

## How it showed

`--amqp ""` closes the port without TLS, and every flag is said to be a variable too. The variable was silently ignored.

## Cause

An empty variable counted as unset.

## Fix

It now counts as empty for each flag that opens a way in. For the others it is still unset, since templates often leave variables empty.

## Test

`TestAnEmptyVariableClosesAWayIn` in `internal/server/cli`.

## Cost

A deployment that sets `DROVER_AMQP` to nothing by accident loses its plain port.
