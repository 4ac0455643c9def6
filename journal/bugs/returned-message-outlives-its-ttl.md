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

## Attack

By an independent tester, at `ae7e48a`. The finder's scene passes on real nodes. In four further rounds of 1,500 messages of ten priorities with mixed TTLs, 1,100 were taken and given back, most in random order. Three rounds then had an orderly stop of all nodes, a kill of all, or a kill of one. Exactly the expected messages expired, in order within each priority, the rest came in order, and each arrived once.
