# An AMQP 1.0 consumer whose window is smaller than a message can wait a minute behind others of its kind

Status: open

## How it showed

An independent review ran the first test of [unfinished deliveries](unfinished-deliveries-starve-others.md) after that bug's fix, and it still failed. Fifty sessions each take one frame of a large message, and the later ones get nothing.

## Cause

Such deliveries share a third of one account, whatever their user or vhost. Those that have begun keep their part until they are evicted.

## Fix

None yet. Consumers whose windows take a whole message no longer wait.

## Test

`gateway`: `TestASmallWindowDoesNotWaitForOthersOfItsKind`, which is expected to fail.
