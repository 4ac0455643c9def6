# An import that stopped left policies without their limits, and the status, an export and a migration did not say so

Status: fixed

## How it showed

Found by an independent tester of [an earlier fix](stopped-import-outranks-in-silence.md). A file raised two limits while a queue had no majority. The import stopped and said so, but the status had no warning, and a backup lacked both limits without a sign.

By reading, the tester also found that `drover migrate` copied the half-changed policies of such a source, and that its dry run overlooked an unfinished import at the target.

## Cause

The warning and the export looked only for interim policies, and this import needed none. The mover did not look at all.

## Fix

Before it sets any policy without its limits, an import sets the marker `drover.import.DIGEST.unfinished`. That is an interim policy which matches nothing, and is withdrawn with the others. It does not make policy commands fail.
The mover refuses a source with an unfinished import, and its rehearsal meets the same refusal at the target as the real import.

## Test

`rabbit`: `TestAnImportThatStopsWithALimitLiftedLeavesASign`, `TestAMarkerOutranksNothing` and `TestARehearsalIsRefusedByAnUnfinishedImportOfAnotherFile`. `migrate`: `TestASourceWithAnUnfinishedImportIsRefused`.

## Cost

Most imports of limits take one more command, and two more lines of the audit log. After one has stopped, the marker warns until that import is repeated or the marker is deleted.
At first it also refused other files. An independent tester found that two thirds of unrelated imports then failed if they ran together, so it no longer does: `TestAMarkerKeepsNoOtherFileOut`.
If two clients import the same file at once, one may withdraw the marker just before the other stops. Then only that client's answer says so.

## Attack

By an independent tester, at `37202d1`. On seven nodes, an import that stopped at a queue without a majority raised `import_unfinished`, and the export said so. `drover migrate` refused such a source, and its dry run refused a target with another file's marker. A migration that was killed with its marker set resumed and removed it, 4 of 4 times. 280 random imports ended exactly as they did before the fix, and left no marker. The fix has a further cost: when four unrelated files were imported into one vhost at once, 65 and 68 of 100 imports were refused, against none before it.

By an independent tester, at `ae7e48a`. On real nodes, none of 100 unrelated imports that ran four at a time was refused, and no marker was left. After an import had stopped, the status and the export both said so. An unrelated file and a corrected file were then imported, and the corrected limit held. The marker still warned after the corrected file, as the Cost says, and went when the first file was repeated.
