# After a restart or a move, a backlog was charged to no vhost

Status: fixed

## How it showed

We tried [the account of waiting messages](../memory-of-waiting-messages.md) on 800 keyed backlogs, under a limit of 256 MiB. After a restart no queue was confined, and the node took 571 MiB.

## Cause

A copy got its label only after its machine had been restored. The machine asks for its vhost just then, so it joined the accounts under the empty name.
By reading, so it had always done with the floors on a full disk: the backlogs of all vhosts counted as one.

## Fix

The label is set first.

## Test

`multiraft`: `TestAMachineKnowsItsLabelWhileItIsRestored`.

## Cost

None.
