# Voters that a recovery gave up can return together, and confirm by the old bindings

Status: open

## How it showed

An independent check of recoveries stopped two nodes of three, ran `drover recover --metadata` at the third, and bound a queue there. It then started the two together. They elected a leader of the old metadata, and served by it for 0.3 to 0.5 s.
Publishes for the new binding were confirmed, and reached neither a queue nor the quarantine: 11 to 92 in each of 8 runs of 33, on busy cores. With the third node paused for 3 s it was about a thousand in every run, also at `abb855a9`.

## Cause

The two are a majority of the configuration that they know, and learn of the recovery only from the survivor. Nothing makes them hear it before they elect.

## Fix

None was tried. A voter that has restarted could wait for every voter that it can reach, which would end the race. Voters that cannot reach the survivor cannot tell a recovery from its death.

## Test

`core`: `TestGivenUpVotersThatReturnTogetherDoNotLeadTheOldMetadata` is expected to fail. It shows the election, and not the dropped publish.
