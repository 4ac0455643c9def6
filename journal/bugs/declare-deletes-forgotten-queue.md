# A declare could delete an intact queue that the metadata had just taken back.

Status: fixed

## How it showed

An independent check found it by reading, and then showed it in simulated time. A declare was waiting for a queue without a majority while the metadata was recovered, and took that queue back under another name.
The declare deleted it, even if it was passive.

## Cause

The gateway asked the metadata for the counts. It took "no such name" and "another queue has that name" for proof of a seal, and asked for the record to be deleted.

## Fix

It then only looks the name up again, or declares it.

## Test

`TestADeclareDeletesNoQueueThatHasMerelyLostItsName`, in `internal/frontend/broker`.

## Cost

None.
