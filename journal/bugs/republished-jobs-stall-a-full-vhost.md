# In a full vhost, a worker that published its jobs again stopped for good

Status: fixed

## How it showed

The table of limits and retries that was written for [full disks](retries-stall-on-full-disks.md) failed in four of its six rows for a full vhost. In each, the worker published every job again before it acknowledged it.

## Cause

Workers' publishes enter a full vhost on an advance, which was renewed only once the vhost had shrunk. Such a worker leaves its size as it is.

## Fix

The advance is also renewed while the vhost has grown by less than an eighth of its limit. That is measured from the same size each time, so growth cannot add up.
A figure that has not changed may only be old, so the node first waits until it has sent nothing for four seconds.

## Test

`sim`: `TestABacklogIsWorkedOffThroughRetriesAtEveryLimit`.

## Cost

Workers can take a vhost an eighth of its limit further.
