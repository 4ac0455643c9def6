# A restore beside an import brings back a deleted policy, or refuses its own repeat

Status: fixed

## How it showed

An independent check of the operator's tools began a restore while another import held the vhost. A deleted length limit came back, and dropped 490 of 500 live messages. A restore that was interrupted in its own import refused its repeat as another file.

## Cause

In a vhost that was held, by whomever, a restore took every queue of the backup for one that it had made itself. So the vhost seemed unused.

## Fix

That guess is deleted. The restore's record already says which definitions it has begun.

## Test

`backup`: `TestWhichDefinitionsARestoreImports`.

## Cost

None.
