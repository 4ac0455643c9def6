# A drain leaves the metadata with two voters if the only successor is down

Status: fixed

## How it showed

Seed 9 of `TestWitnesses` failed in CI, once an unrelated fix had changed its course. Of four nodes, one was draining and another had been down for a few seconds. The metadata went from three voters to two. One of those then lost its disk, and the cluster had no metadata.

## Cause

To move an absent voter's seat, the planner calls that node departing. Its count of the machines that remain then took the node for retired. With only two left, it dropped the draining voter as one that could never be replaced.

## Fix

An absent node now counts as lost, which is expected back. The draining voter keeps its seat until a successor can take it.

## Test

`placement`: `TestADrainingVoterKeepsItsSeatWhileItsOnlySuccessorIsAbsent`.

## Cost

None.
