# With RabbitMQ's statistics off, `migrate` saw no policy, and let a quorum queue expire at the source.

Status: fixed

## How it showed

Found by an independent tester of clients and migrations. With `management_agent.disable_metrics_collector = true`, a quorum queue under an `expires` policy expired during `--follow`. The 100 messages that were confirmed afterwards were lost, and the last run exited with 0.
With statistics on, the same befell a queue that was only seconds old when the mover began.

## Cause

The mover took a queue's policy from `effective_policy_definition`, which RabbitMQ lists only with statistics. It missed a delivery limit, a TTL and an overflow in the same way.

## Fix

Where that field is missing, at either broker, the mover works it out from the export: by the policy's name if that is listed, and otherwise by the patterns. Operator policies count too. Among equal priorities it allows for each.

## Test

`migrate`: `TestPoliciesAreSeenWithoutStatistics`.

## Cost

One more export of a RabbitMQ that is the target. Among equal priorities a queue may be renewed, or named in a note, without need.

## Attack

By an independent tester, at `4c7ff79`. Holds, at `4c7ff79`. Against RabbitMQ, a quorum queue under an `expires` policy lost none of 100 messages with statistics off, and none when it was only seconds old, in one run each. The test fails without the fix, and also without its part for the target.
