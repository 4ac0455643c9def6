# Slow metadata can refuse what should pass

Status: open

## How it showed

An operation is refused just after its permission was widened through another node. [A commit that names a queue deleted long before](commit-fails-for-a-queue-deleted-long-before.md) fails once the metadata takes 0.25 s. Nothing is lost, and a repeat passes.

## Cause

The node answers from its own copy of the metadata. Only [logins](login-refused-after-its-permission.md) ask first.

## Fix

Not built: to ask the metadata before any refusal.

## Tests

`broker.TestSlowMetadataFailsNoCommitForAQueueDeletedLongBefore`.
