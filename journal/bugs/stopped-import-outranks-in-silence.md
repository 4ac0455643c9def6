# The interim policies of an import that had stopped outranked later ones in silence, and another import withdrew them

Status: fixed

## How it showed

Found by an independent review of [the interim policies](import-makes-a-retry-queue-before-its-ttl.md), and then shown on seven real nodes. An import stopped because three queues had no majority.

- An import of one unrelated policy then cut 20 queues to a general limit: 4,000 of 6,000 messages were lost, and it said that everything was taken over.
- `policy set` and `policy delete` answered with success, and had no effect on those queues.
- The status said nothing, and an export had the half-changed policies with no sign of that.

## Cause

Any import of policies into the vhost withdrew all its interim policies, though only the file that made them has the policies that they stand for. Nothing else knew of them.

## Fix

- The name of an interim policy has a digest of its file's policies for that vhost. An import of other policies is refused until they are gone, and says how to finish the first or to give it up. The same file may be imported twice at once.
- `policy set` and `policy delete` are saved, and answered with an error that says why some queues do not follow them. The status has the warning `import_unfinished`.
- An export lists the interim policies under `unfinished_import`, and the command says so. An import of that file lists them, and leaves out the limits that their queues would fall to. It takes no policy with such a name.

## Test

`rabbit`: `TestAnotherFileDoesNotWithdrawTheInterimPoliciesOfAnImportThatStopped`, `TestABackupFromTheMiddleOfAnImportSetsNoWrongLimit`, and [the random imports](import-uncovers-a-queue.md#test).
`core`: `TestAPolicyCommandSaysThatAnImportsInterimPoliciesOutrankIt`. The scene on real nodes now loses nothing.

## Cost

While a vhost has interim policies, every policy command in it gets a 503, even one for other queues, and a corrected file has to wait. To give an import up takes one deletion for each interim policy.
Imports are not locked against each other. Two different files that start at the same moment each plan from the policies that they found, and so does an import beside a `policy set`.

## Attack

By an independent tester, at `fdb59b4`. On seven nodes with two killed, imports stopped in five vhosts. In the four with interim policies the status warned and the export said so; another file was refused, and `policy set` answered with the error. One import was given up by hand during the outage, and two were finished by a repeat after a restart of all nodes, one of them with operator policies. No message was lost, and an unchanged backup could be imported during the outage. The fix is incomplete: an import that stops without needing an interim policy leaves its policies without limits, and neither the status nor an export says so. An import that stops for want of room cannot be finished by a repeat, and took 4,412 interim policies that would each have to be deleted. A tenant's own policy named `drover.import.x` blocks a restore of the whole cluster, and while such a policy exists, the deletion of a policy that does not exist is said to be saved.

The limits that were lifted in silence have [an entry of their own](stopped-import-strips-limits-in-silence.md).
