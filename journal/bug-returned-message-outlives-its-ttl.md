# With priorities, a message that was given back did not expire behind a returned one of a higher priority

Status: fixed

## How it showed

Found by an independent tester of ordinary use, without a fault. A message of priority 1 with a TTL of 2 s, and one of priority 5 with none, were taken and given back.
Ten seconds later the first was still ready, and a later message of priority 1 had expired past it. Nothing was lost.

## Cause

The returned messages of all priorities were in one collection. Only its first was checked for its TTL, and only that one's priority was held back behind it.

## Fix

The returned messages of each priority are kept apart (`returned` in `internal/queue/delivered.go`). The first of each can expire, and holds back the undelivered ones of its priority. The order of delivery is the same.

## Test

`queue`: `TestAReturnedMessageExpiresBehindAReturnedOneOfAHigherPriority`.

## Cost

The search for the next expiry passes over each priority that has a returned message. That was not measured. Snapshots keep their format.
