# `migrate` waited for a paused node, although `--from-http` named others

Status: fixed

## How it showed

An independent check of `migrate` paused the first node of `--from-http`. The mover said to move no client until the pause ended.

## Cause

It went on to the next node only after an error. An export may take 30 minutes, and a paused node gives no error.

## Fix

While a read takes over a second, the mover asks that node for `/api/whoami`. If that gets no answer in 2 s, and another node answers, it reads from the next.

To send each slow read to all nodes would multiply the cost of a large export. A write is not given up, since it could still apply later.

## Test

`cli`: `TestTheMoverPassesOverASilentNodeButWaitsForASlowAnswer`.

## Cost

None.
