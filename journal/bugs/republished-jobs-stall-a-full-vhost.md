# In a full vhost, a worker that published its jobs again stopped for good

Status: fixed

## How it showed

The table of limits and retries that was written for [full disks](retries-stall-on-full-disks.md) failed in four of its six rows for a full vhost. In each, the worker published every job again before it acknowledged it.

## Cause

Workers' publishes enter a full vhost on an advance, which was renewed only once the vhost had shrunk. Such a worker leaves its size as it is.

## Fix

The advance is also renewed while the vhost has grown by less than an eighth of its limit. That is measured from the same size each time, so growth cannot add up.
A figure that has not changed may only be old, so the node first waits until it has sent nothing for four seconds.

## Smaller advances

Two builds of `f017a512` tried to keep closer to the limit, by changing only `hasAdvance`.

| advance | `TestAWorkerEmptiesTheVHostThatItsJobsHaveFilled` | results in ten minutes, of a backlog of 20,000 | a backlog of 768 that is published again |
|---|---|---|---|
| none, so that workers never pass the limit | the vhost stays full | 0 | unfinished after ten minutes |
| one publish for each renewal | passes | 152 | unfinished after ten minutes |
| a quarter of the limit, as it is | passes | all | finished |

The second figure is from `TestAWorkerThatRejectsSomeJobsAndPublishesResultsEmptiesAFullVHost`. No size between the last two was tried.

## Test

`sim`: `TestABacklogIsWorkedOffThroughRetriesAtEveryLimit`.

## Cost

Workers can take a vhost an eighth of its limit further.
