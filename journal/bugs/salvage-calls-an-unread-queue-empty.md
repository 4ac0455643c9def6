# `inspect --salvage` called a queue that it could not read empty

Status: fixed

## How it showed

An independent check of the operator's tools gave v0.4.0's command the files of a finalized node, whose queue had 100 messages.
It printed 0 salvaged, 0 unreadable and 0 lost entries, and exited with 0. This release's command would have done the same with the next release's files.

## Cause

The reader did not look at the disk's pin, and ignored the errors of decoding a checkpoint and of applying an entry.
So a copy with a damaged checkpoint also showed no loss. Its name is in that checkpoint, so with `--queue` it was left out in silence.

## Fix

A newer pin, checkpoint or entry fails the command, which then leaves no file. A copy without a readable checkpoint shows `unknown` for its losses,
and is listed whatever the filter. A malformed entry counts as lost.

**v0.4.0's own command still gives the wrong answer,** and the changelog has an upgrade step for it. The only mark of a newer release at which it stops is the format in a segment's header.
That format could be raised at the pin, but every node would have to end its segment and remake its spare ones before it reports the pin. Recovery, the catalogs, the retry of a write and the scrub would each have two formats to tell apart.
That is a change to how the log survives a crash, so it was not built.

## Test

`internal/server/salvage`: `TestFilesOfANewerReleaseAreRefused`, `TestACopyThatCannotBeReadIsNotCalledEmpty` and `TestAMalformedEntryIsCountedAsLost`.
