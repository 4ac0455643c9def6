# systemd never restarted a node that had panicked

Status: fixed

## How it showed

An independent check of outside services refused a node memory. It ended with the status 2, which the unit exempted from restarts.

## Cause

Go ends every panic with 2, and so does Drover for a mistake in its flags.

## Fix

The unit exempts nothing. `GOTRACEBACK=crash` would have told the two apart, but it dumps core, with the cluster's secret and messages. Another status for mistakes would have broken scripts.

## Test

`test/deploy`: `TestTheUnitRestartsANodeAfterEveryFailure`.

## Cost

A node with a mistake in its configuration is started again every 2 s.
