# A delayed exchange without a route dropped a job that crashes had worn out

Status: fixed

## How it showed

An independent check of workers used an unbound delayed exchange for dead letters, and killed the workers. All 10 jobs were gone, and none was in the quarantine.

## Cause

Only a death read the mark that says a letter must be kept. The end of a delay did not.

## Fix

Both read it. A letter that is moved back to a delayed exchange gets the mark too, since its route may still be missing.

## Test

`broker`: `TestAWornOutJobIsKeptIfItsDelayedExchangeHasNoRoute`.
