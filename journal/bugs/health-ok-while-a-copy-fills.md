# Health was `ok`, and a copy's lag was 0, while it lacked its messages.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A node returned to 115 MB of backlog. While it fetched that, status had no warning and `0 B left`, and `explain` showed no lag. One more death stopped the queue.

## Cause

All three went by log entries, which a snapshot makes equal at once.

## Fix

Such a voter raises `copies_lagging`, and its bytes count among those left. `explain` shows what each copy lacks.

## Test

`core`: `TestARecoveryFromACopyThatWasFillingSaysSoAndCanBeSalvaged` requires the warning and the bytes. In the tester's scene `explain` now shows the 93 MiB.

## Cost

Such a queue is reported every 5 s.

## Attack

By an independent tester, at `f2c8017`. Holds. In the finder's scene health is degraded, with `copies_lagging` and 100 MB left, and `explain` shows the 92 MiB that the copy lacks.
