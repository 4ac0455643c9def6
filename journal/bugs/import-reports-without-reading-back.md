# An import reported success for definitions that were gone

Status: fixed

## How it showed

Found by reading, and then shown in a test. A client deleted a queue that an import had just made. The import listed nothing, and exited with 0.

## Cause

Success was the absence of a refusal.

## Fix

Before it reports success, an import reads the catalog. It lists each vhost, user, queue, exchange or binding of its file that is missing, and each policy, permission or limit that is missing or differs.
What ends by itself, by an expiry or by auto-delete, may be gone.

## Test

`imports`: `TestAnImportListsWhatIsGoneAtItsEnd`.

## Cost

One more reading of the whole catalog.
