# More cells lowered the size up to which a transaction is atomic

Status: fixed

## How it showed

In an independent review of the design, a transaction of 24 MiB with one full target left all 24 results stored under `--cells 3`, and its job came again. With one cell it had no effect.

## Cause

The bound followed a cell's share of the memory, and a node gains cells by itself.

## Fix

It follows `--memory-limit`.

## Test

`node`: `TestTheSizeOfAnAtomicTransactionDoesNotDependOnCells`.

## Cost

One cell may log an entry as large as a node of one cell does.
