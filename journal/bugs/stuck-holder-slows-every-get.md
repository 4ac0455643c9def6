# One worker whose results waited for a dead queue slowed every get of a sound queue

Status: fixed

## How it showed

An independent check of [the wait for an unread close](closed-consumer-is-overtaken.md), which no release had. A worker held a job, and its results waited for another queue that was down, so its socket had unread bytes. Each get of the jobs' queue took 2.1 s: 6 gets in 12 s, against 104 before that change.

## Cause

Each competitor began its own wait for progress, and gave up after a second. Nothing remembered that the channel had stood still before.

## Fix

The channel keeps the place at which a wait gave it up. While it stands there, nobody waits again. So a stall costs one second, once.

## Tests

`gateway.TestACompetitorDoesNotWaitForEverForACloseThatMakesNoProgress`.
