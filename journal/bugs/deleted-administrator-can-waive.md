# A deleted administrator can run `proceed-without` at a node that missed the deletion

Status: open

## How it showed

A node is cut off, down or stalled while an administrator is deleted. [The answer to the deletion names that node.](deleted-user-returns-after-a-crash.md) While it cannot reach the metadata, it still takes that user's `drover proceed-without`, which can lose data.

## Cause

The command exists for a node that cannot reach the metadata, so it must go by the users that it knows.

## Fix

Not built: to ask for the cluster's secret too. That changes a documented command.

## Tests

`interop.TestADeletedAdministratorCannotProceedWithoutSilentNodes`.
