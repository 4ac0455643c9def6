# The console denied drops, forgot a good login, and made two poor comparisons

Status: fixed

## How it showed

An independent check in a browser.

- A search of Drops that matched nothing said that no message was dropped. So did a queue's page after a restart.
- A wrong password, and the right one within a second: the late refusal wiped the good login.
- A drain's row set the usual p99 before it beside the worst in it.
- A queue with keys and no consumer showed "at least 0" blocked keys.

## Cause

The empty table knew neither its filter nor its time. Two logins could be under way, and they share one stored password.

## Fix

An empty table names both. The button waits for the answer to the last attempt. The row also has the worst p99 before the drain, and a count of 0 that is only a bound reads "not known yet".

The same check's other finds are not mended: see [where we stand](../where-we-stand.md).

## Tests

`interop/clients/console`: `missingMessagesAreFound` and `aLateRefusalUndoesNoLogin` in `counts.js`, and `figures.js`.
