# An export changed the name of a queue or an exchange that was not UTF-8.

Status: fixed

## How it showed

Found by reading the export while building the restore. An import would have made a queue of another name, and a restore would have found no queue for its messages.

## Cause

JSON replaces bytes that are not UTF-8. [The same bug in routing keys](export-mangles-a-binary-key.md) had been mended only for those.

## Fix

The export has such a name in base64 too, for queues, exchanges and both ends of a binding. Arguments that JSON would change have since got such a form too.

## Test

`rabbit`: `TestAnExportKeepsNamesThatAreNotUTF8`. `runbooks`: `TestLoseTheCluster`.
