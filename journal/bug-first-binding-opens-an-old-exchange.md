# Another file can open an exchange that an import of the first release left partly bound

Status: open

## How it showed

Found by reading [the hold](import-hold.md), and shown on the real metadata. An import of the first release stops with 499 of an exchange's 1,200 bindings made, and the cluster is upgraded.
Another file that has the exchange and its first binding then opens it, and messages for the missing bindings are confirmed and dropped. The first release lets any file that names the exchange do that.

## Cause

That release did not record whose exchange was unfinished, so the first binding is taken as the sign of a repeat.

## What was tried

On real nodes, a file that has only the exchange left it closed, and the repeat finished all 30,000 bindings.

## What is left to try

Require every binding that the exchange has so far. The importer would have to read them, since one command has only some of the file's.

## Test

`imports`: `TestOnlyItsOwnFileOpensAnExchangeThatTheFirstReleaseLeft`.

## Cost

If the status shows `import_unfinished` after an upgrade, repeat that file before any other.
