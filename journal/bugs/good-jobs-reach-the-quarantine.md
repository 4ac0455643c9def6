# Good jobs can reach the quarantine

Status: open

## How it showed

A worker that has lost its permission to publish results [uses up its jobs' attempts after five minutes](lost-permission-charges-after-five-minutes.md). By default, jobs that a crashing worker holds beside a poison message use up theirs too. Nothing is lost: they can be released.

## Cause

Without some bound, a job whose result can never be published would come again for ever. A crash does not say which job caused it.

## Fix

Not built: `x-crash-blames: oldest` as the default.

## Tests

`broker.TestALostPermissionNeverQuarantinesAGoodJob`.
