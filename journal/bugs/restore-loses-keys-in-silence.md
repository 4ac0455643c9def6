# A restore could give messages to a queue that lacked the policy for their keys

Status: fixed

## How it showed

A review of changed tests found two ways. Dead letters no longer waited for the policy that gives their target its keys. A queue whose policy the metadata had forgotten was restored without its keys, and without a word.

## Cause

The restore compared keys only for the queue that it filled, and only if it had left a policy out itself.

## Fix

In both cases the messages wait in the backup until the policy is there, or `--accept-loss` is given.

## Test

`backup`: `TestLettersWaitInTheBackupForThePolicyThatGivesTheirTargetItsKeys` and `TestMessagesWaitInTheBackupForAForgottenPolicyThatGaveThemTheirKeys`.

## Attack

An independent check removed such a policy while a backup ran, and the restore waited for it. A backup now captures a queue with keys again if the policies of its vhost have changed: `TestKeysThatAreGivenUpDuringABackupCostAnotherPass`.
