# A node whose anchor could not be read started as if it had none, so an old disk of the metadata could go unnoticed.

Status: fixed

## How it showed

By reading. A read error in `--anchor-dir`, as from a volume that is not ready yet, took away the only evidence against voters that had gone back to before the metadata moved.

## Cause

Every error was taken to mean that there was no file.

## Fix

The node does not start until it can read its anchor. It tries every second, and its log says what to mend. It still starts if the file or the directory is missing, is another user's, or is not whole,
since a first start or a power cut leaves it so.

## Test

`TestANodeDoesNotStartWhileItsAnchorCannotBeRead`, in `internal/server/core`, and `TestAnAnchorThatCannotBeReadIsNotTakenForNone`, in `internal/server/node`.

## Cost

A bad sector under the anchor keeps a node from starting until an operator removes the file.
