# Bindings and policies that a full disk refused were still logged, and took its last room

Status: fixed

## How it showed

The [design of the ledger](../room-ledger.md) had left it open. A client that kept repeating a refused bind added an entry each time.

## Cause

Only new queues and exchanges were refused before they were proposed.

## Fix

So are new bindings, and new or larger policies. An import is still logged before its items are refused.

In a cluster of three, one full disk still refuses new queues once the catalog is an eighth of what that disk has free. Without that bound the full voter [loses the room to vote](declares-use-up-one-full-disk.md), and one more failure stops the metadata.

## Test

`meta`: `TestWhatAFullDiskWouldRefuseIsRefusedBeforeItIsLogged`.

## Cost

None.
