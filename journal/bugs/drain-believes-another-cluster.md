# `drover drain` said "Drained" of a node when another cluster had taken over the address that it asked.

Status: fixed

## How it showed

Seen once by an independent tester, when a new cluster took the old one's addresses and login while the command waited. It exited with 0, which tells an operator to switch the node off.

## Cause

The command polls one address, and outlasts a restart there. It never checked that the same cluster answered. A node that is not listed counts as drained and removed, and a namesake's state counts as the node's own.

## Fix

Each answer under `/v1` names its cluster, in the header `Drover-Cluster`. Every command sends the first such name back with its later requests, and a node of another cluster refuses those with a 412.
So no command that waits believes another cluster, or changes it. The drain then exits with 1, and says why.

## Test

`cli`: `TestDrainDoesNotBelieveAnotherClusterAtTheSameAddress`.

## Cost

One header in each request and answer. A restored copy of the same cluster has the same ID, and is not told apart in this way.

## Attack

By an independent tester, at `912a208`. A drain was left waiting while a new cluster took over its addresses, secret and login. It exited with 1 and named both clusters. When the same cluster restarted instead, it finished with 0. Each was run once. The new test fails with the fix taken out.
