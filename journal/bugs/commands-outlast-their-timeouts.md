# `init` hung at a frozen node, `drain --timeout` overran, and a starting node ignored SIGTERM

Status: fixed

## How it showed

`drover init` was still waiting, without a word, 90 s after its node had been frozen. `drain --timeout 2s` took up to 35 s while the metadata had no leader.
A node whose first sync kept failing could only be killed.

## Cause

Each of the three waited without looking at a deadline, or at the signal.

## Fix

`init` gives up after 35 s. `drain` waits for its acceptance no longer than its timeout, or 5 s if that is longer. It then exits with 1, since 4 would promise that the drain goes on.
A node that has not started yet stops on SIGTERM.

## Test

`TestInitGivesUpOnAFrozenNode`, `TestDrainKeepsToItsTimeoutWhileTheMetadataHasNoLeader` and `TestANodeStopsWhenToldToWhileItsFirstSyncFails`.

## Cost

A drain with a short timeout may have to be repeated after an election of the metadata.

## Attack

An independent check reran `init` at a frozen node, which exited with 1, and saw `drain --timeout 2s` end after 2 s while queues were blocked.
