# Any user could fill every disk with dead letters, whatever the vhost's limit

Status: fixed

## How it showed

Under a `max-stored-bytes` of 2 MiB, a vhost stored over 800 MiB, and another vhost stopped. One message of 1 MiB was dead-lettered to 1,000 queues. Or 188,000 empty messages each gained eight records of deaths.

## Cause

Only letters for several queues were held back, and only once the vhost was already known to be past twice its limit.

## Fix

A node counts what each round of letters will add, and what its letters have added in the last seconds, and holds back those that would pass twice the limit ([broker/growth.go](../../internal/frontend/courier/growth.go)).
A letter for one queue that is mostly body never waits, since such letters can at most double. One that does not fit, and whose copies alone exceed the limit, goes to the quarantine.

## Test

`broker`: the tests in `growth_test.go`.

## Cost

In a vhost with a limit, letters on one node add at most that limit in four seconds. Each node counts only its own, so several can pass the bound together, as publishers can.
If a vhost holds twice its limit in nothing but small letters that wait, only a higher limit or a delete frees it.

## Attack

An independent check reran the scenes on three nodes: the vhost stored at most 8 MiB under a limit of 2. It found that the stall under "Cost" needs only two delay queues in a row, which is [fixed](small-letters-stall-a-vhost.md).
