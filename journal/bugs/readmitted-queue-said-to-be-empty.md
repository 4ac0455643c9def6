# A queue that the metadata had taken back was said to be empty while it had no leader.

Status: fixed

## How it showed

Found by an independent tester of recovery. After `drover recover --metadata`, five forgotten queues each had one copy with 50 messages. A passive declare, the HTTP API and `drover explain` all said 0.

## Cause

The controller took every new record for a fresh declaration, whose count is known to be 0.

## Fix

A record that is taken back has [no known count](unknown-count-shown-as-zero.md) until its leader reports.

## Test

`TestAQueueThatIsTakenBackWithoutALeaderIsNotSaidToBeEmpty`, in `internal/server/core`.

## Cost

None.

## Attack

By an independent tester, at `57976e6`. For five such queues the HTTP API gave no count, and a declare was refused. After their recovery each had its messages.
