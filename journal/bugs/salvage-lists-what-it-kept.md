# `drover salvage` listed messages for sending again that it had not given up.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A sound copy returned during `salvage --accept-loss --without`, so the command gave up fewer messages or none. But `salvaged.jsonl` had 56 lines with none lost, and 22 with 14 lost.
The runbook has publishers send again what that file lists, so they would have arrived twice. A run that was refused for a silent copy left its lines too.

## Cause

The lines must be saved before the messages are given up, and they stayed whatever the answer was.

## Fix

If the node answers that it has changed nothing, the command takes out the lines that this step had added. If an answer was lost, a later one does not show what became of the first request.
The lines then stay, since they may be all that is left of the messages, and the command says that it cannot tell.

## Test

`TestSalvageListsOnlyTheMessagesThatItMayHaveGivenUp`, in `internal/server/cli`. The tester's script was not kept, so its race was not played again on real processes.

## Cost

None. A command that is killed between the two steps still leaves its lines.

## Attack

By an independent tester, at `c61ed04`. On real processes, with the same damage on two copies and the third down, a refused run left no line (9 of 9; the earlier build left 39). When a proxy held the accepting request back until the sound copy had returned, the file was empty and all 6,000 messages were delivered (3 of 3; the earlier build listed 39 with none lost). Without that return it listed 58, and 58 were missing. A lost answer was not staged.
