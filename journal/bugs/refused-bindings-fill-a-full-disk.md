# Bindings and policies that a full disk refused were still logged, and took its last room

Status: fixed

## How it showed

The [design of the ledger](../room-ledger.md) had left it open. A client that kept repeating a refused bind added an entry each time.

## Cause

Only new queues and exchanges were refused before they were proposed.

## Fix

So are new bindings, and new or larger policies. [The bound itself, and imports, are still open.](one-full-disk-refuses-new-queues.md)

## Test

`meta`: `TestWhatAFullDiskWouldRefuseIsRefusedBeforeItIsLogged`.

## Cost

None.
