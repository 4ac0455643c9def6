# A declare that waited for dead nodes blamed the metadata

Status: fixed

## How it showed

An independent check of the operator's tools recovered the metadata on the last node of three. A queue's declare failed after 25 s, and told the operator to check that this very node was running. v0.4.0 does that too.

## Cause

The leader drops a declare while too few of the queue's nodes answer. The asking node took every silence for a lost majority.

## Fix

A node that still hears a leader, and knows of nodes that are down, says that. The runbook says to add nodes first.

The leader could have sent a refusal. But that shortens the wait for nodes that are about to return, from 25 s to 10.

## Test

`controller`: `TestADeclareThatWaitsForDeadNodesDoesNotBlameTheMetadata`.
