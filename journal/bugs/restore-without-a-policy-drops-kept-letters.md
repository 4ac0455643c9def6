# A restore that leaves a policy out drops kept letters, and takes keys away

Status: fixed

## How it showed

An independent check of the operator's tools restored into a vhost that had one other queue. The policies that gave `at-least-once` and `group-header` were left out. The restore exited with 0, 50 letters were dropped, and five workers held one key at once, even after the policy was set.

## Cause

The restore compared only the exchange and the routing key of a route. A message gets its key as it is stored, so a later policy cannot mend that.

## Fix

A queue stays held if a policy that was left out had letters wait, for a route or for room, where they would now be dropped. A queue that would lose its keys is not filled.
The first fix listed the settings of a target that matter, and the next check found two more: its keys, and a lower limit. A target is now judged by the table of settings that imports use.

We did not hold for every difference in the restored queue itself. The usual reason to restore is a policy that dropped messages, and has been deleted since.

## Test

`backup`: `TestAQueueStaysStillIfThePolicyThatKeepsItsLettersOrKeysIsLeftOut` and `TestAQueueStaysStillIfAPolicyFurtherAlongItsRouteIsLeftOut`.

## Cost

None.
