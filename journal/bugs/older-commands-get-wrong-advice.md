# Beside v0.4.0's commands, two errors gave the wrong advice

Status: fixed

## How it showed

An independent check of the operator's tools mixed the commands of two releases. Nothing was lost in either case.

- v0.4.0's `restore` against new nodes failed with an error of CBOR, and said that it was safe to repeat. Every repeat failed alike.
- Beside v0.4.0's `backup`, 4 of 240 prunes said that a summary could not be read, and advised deleting that backup. It was sound. With only new commands, none of 240 did.

## Cause

A restore's batch has more fields than v0.4.0 sends, and the node passed on its decoder's error.

v0.4.0 stores a backup's index just before its first summary, under the name that a complete backup's has. In between, it looks like one that has lost its summary.

## Fix

The node says to repeat the restore with the command of its own release. It cannot refuse before the old command has imported the definitions, since until then that asks only what a backup asks.

The prune still frees nothing at that moment, and says to repeat it. It could have taken a backup that has its lease for one that is starting. But a store that forbids deletes keeps every lease, so that could free the packs of a complete backup.

## Test

`interop`: `TestARestoreOfAnotherReleaseIsToldWhichCommandToUse`. The prune's words have none.
