# A queue waits for an operator although only one of its copies has lost anything.

Status: open

## How it showed

In the simulator, Ambush 39082754 at `c0b141e`. Nothing is lost. Status names the two disks and `drover proceed-without`, which ends the wait.

1. A disk runs briefly on another machine, where only one peer hears it, and is then put back to before that run on its first machine.
2. That machine's mark vouches for it, and its copies take part again. None lacks a promise.
3. The peer returns, and shows it a mark of the forgotten run. All its copies now count as old.
4. Before they have caught up, a second disk goes back. Two of three copies are old, so the queue waits.

## Cause

`trust.Disk.Shown` takes any unknown mark as proof that every copy may have lost writes, unless this run began without evidence.

## What was tried

We traced it and wrote the scene, and changed no code. A run that never registered has promised a queue nothing, so a mark of it could be held against the metadata's copy alone.
But a peer's mark is also the only evidence that is left when the registrations have gone back in time, and a wait is better than a loss.

## What is left to try

Spare the queues' copies only if this run was judged by metadata that has never gone back. That needs the model of evidence first.

## Test

`TestALateMarkDoesNotFailASoundCopy`, which is expected to fail.
