# A queue waited for an operator although only one of its copies had lost anything.

Status: fixed

## How it showed

In the simulator, Ambush 39082754 at `c0b141e`. Nothing is lost. Status names the two disks and `drover proceed-without`, which ends the wait.

1. A disk runs briefly on another machine, where only one peer hears it, and is then put back to before that run on its first machine.
2. That machine's mark vouches for it, and its copies take part again. None lacks a promise.
3. The peer returns, and shows it a mark of the forgotten run. All its copies now count as old.
4. Before they have caught up, a second disk goes back. Two of three copies are old, so the queue waits.

## Cause

`trust.Disk.Shown` took any unknown mark as proof that every copy may have lost writes, unless this run began without evidence.

## Fix

A run promises a queue nothing until it has registered. If the lost run had done so, the verdict on the present run would have found the disk old. So once that verdict is in,
a mark of another run makes only the metadata's copy old. The queues' copies are doubted, and still ask the others before they take part.

That needs metadata which has gone back never to call a disk sound. The model showed that it could, which was [a bug of its own](stale-mark-beside-old-metadata.md).

## Test

`TestALateMarkDoesNotFailASoundCopy`, in `test/sim`, and the scene `queue/a late mark` of the model of evidence.

## Cost

None.

## Attack

By an independent tester, at `8c08065`. Only read, and its test run.
