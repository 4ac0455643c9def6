# A panic in a connection's coroutine did not say where it began

Status: fixed

## How it showed

We noticed it while tracing a crash: the output had only the stack of `iter.Pull`.

## Cause

That function repeats a coroutine's panic on the stack of whoever resumed it.

## Fix

The coroutine adds its own stack to the panic.

## Test

`socket`: `TestAPanicInAReaderShowsWhereItBegan`.

## Cost

None.
