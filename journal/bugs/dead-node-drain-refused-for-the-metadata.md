# The drain of a dead node was refused for the metadata's layout

Status: fixed

## How it showed

The runbook test of warnings drained a dead node, in racks of 1, 3 and 2.

## Cause

The preview blamed the drain for the new voters, but a dead node loses its vote within seconds anyway.

## Fix

For the metadata, only running nodes count as taken away by a drain. A first try asked only the metadata, which learns of a death later than status does.

## Test

`controller`: `TestTheDrainOfADeadNodeIsNotRefusedForTheMetadata`. `runbooks`: `TestWarnings`.

## Cost

A dead voter that keeps its seat for its zone's sake can be drained without consent. Status then warns.
