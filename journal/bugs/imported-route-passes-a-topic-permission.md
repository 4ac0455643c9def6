# After a restore or a move, a dead-letter route passed its declarer's topic permission

Status: fixed

## How it showed

A review found it by reading. A user declared a route with the key `us.1`, and was then limited to `^eu`. Its letters went to the quarantine. In a cluster that had imported those definitions, they were delivered.

## Cause

An export left out [the queue's declarer](../who-answers-for-a-key.md).

## Fix

A queue's item has the key `declarer`, which an import takes under cluster version 4.

A policy still has no maker. By reading, a limited user gains nothing by that: it can set no key, and each publisher answers for the keys that a policy keeps. A policy that it set before it was limited stays in force.

## Test

`interop`: `TestAnImportedRouteKeepsToItsDeclarersTopicPermission`.

## Cost

None.
