# A deleted administrator can run `proceed-without` at a node that missed the deletion

Status: fixed

## How it showed

A node is cut off, down or stalled while an administrator is deleted. [The answer to the deletion names that node.](deleted-user-returns-after-a-crash.md) While it could not reach the metadata, it still took that user's `drover proceed-without`, which can lose data.

## Cause

The command exists for a node that cannot reach the metadata, so it went by the users that this one node knew.

## Fix

The command already asks every node what it waits for. Each now adds its operators if they are of a later version, which it also keeps on disk. The waiver is refused if the latest of them lack that administrator with that password.
If most of the metadata's voters are silent, those that answer may all have missed the deletion. Each node then keeps the waiver until a majority does answer, and drops it unless that knows the user. No queue can go on before anyway.
The cluster's secret, with `--at`, needs no such check. `drover recover` no longer advises a waiver that cannot make a majority.

To demand the secret always was the first idea. It would have changed the documented command for its usual case, a power cut beside one dead node.
The second was to refuse at a minority. A trial showed that the status and `drover recover` then advised a command which sent the operator back to them.

## Limits

Such a user can still read the status at that node. If a voter dies between storing the deletion and hearing that it is committed, it does not know of it either, and then the deletion's answer names it.

## Tests

`interop`: `TestADeletedAdministratorCannotProceedWithoutSilentNodes`. `admin`: `TestAWaiverGoesByTheLatestOperatorsThatAnyNodeKnows`. `core`: `TestASurveyBringsTheOperatorsThatItsNodeHasMissed` and `TestAWaiverAtAMinorityTakesEffectOnceTheVotersConfirmItsUser`.

## Cost

A waiver that was given at a minority takes effect up to 3 s after the majority is back.
