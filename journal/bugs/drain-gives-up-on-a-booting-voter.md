# `drover drain` exited with 1, and advised a waiver, while a voter was only booting

Status: fixed

## How it showed

The metadata's voters lost power during a drain, and came back a second apart. The command ended at once with "cannot be watched: the metadata waits for n6". The wait ended a moment later, and the drain was not harmed.

## Cause

The command took every such wait for a lasting one, though it bears with a metadata that has no leader, and with a node that is away.

## Fix

It shows the reason, and keeps trying for two minutes, or until its `--timeout`.

## Test

`TestDrainOutlastsAVoterThatIsStillBooting`.

## Cost

A wait that does need an operator ends the command two minutes later than it did.
