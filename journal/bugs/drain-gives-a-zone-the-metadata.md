# A drain gave one zone the metadata's majority, and status said `ok`

Status: fixed

## How it showed

An independent check of drains took zones of 3, 2 and 2 nodes to 3, 1 and 1. The drain was accepted without `--allow-shared-racks`, three of the five voters ended in the first zone,
and there was no warning. When that zone was killed, a publish through `amq.direct` was nacked, although its queue had a majority.

## Cause

The leader left the metadata's group out when it worked out which groups a zone's or a rack's failure would stop. The preview had that check inside its count of queues.

## Fix

The exception is gone, and the preview checks every group that it places. The refusal, the dry run, the console and the warnings name the metadata.

Three voters, one in each zone, would bear that zone's loss, but not that of any two nodes. The operator is told, and can add a node.

## Test

`controller`: `TestADrainThatGivesARackTheMetadataIsRefusedAndWarnedOf`.

## Cost

A cluster that is already laid out so is now `degraded`, with `shared_zones` or `shared_racks`.
