# Bindings can make a small transaction too large to be atomic

Status: fixed

## How it showed

An independent review of the design read it in v0.4.0. If such a commit fails, some results stay although the job comes again. The error says so, but a client cannot know beforehand.

## Cause

Each result carries the name of each of its queues, and all must fit one entry of the source.

## Fix

From cluster version 4, such a commit gives its source an *address book*: each queue once, and each different set of them as a bitmap. A result carries the book's digest and the number of its set.
The source keeps the book in its state until it has freed the last of those results, and commits with equal books share one. A backup or a salvage gives each result its whole address again, so restores are unchanged.
A commit that fits without a book has none.

| option | why it lost |
|---|---|
| Refuse the commit | It was built, and [stopped workers that v0.4.0 had served](wide-commit-never-succeeds.md). |
| Groups without names | Restores and salvages go by the names, and the size would still be messages times queues. |
| The book as a last result | Each cursor would have to read ahead for it, and one bad block would cost all results their queues. |
| Several entries | It needs results that a fence can take back, and writes every name for every message. |

A book may take half of the limit for an atomic transaction, so at least 8.5 MiB. That is 33,000 queues with the longest names, or over four million copies in sets that all differ.
Beyond that, and under version 3, the commit is carried out as one that is too large, after it has asked its targets and its source.

## Test

`broker`: `TestAWideCommitIsAtomic` and the others in `wide_test.go`. `queue`: `addressbook_test.go`. `sim`: `TestWideCommits`.

On three processes, 2,000 results went to 300 queues while the worker's node was killed. v0.4.0 left 57 to 76 in each, and the job. Now each has 2,000, and the job is gone.
A wide commit had also once taken 85 s in a limited vhost with a dead-letter exchange, probably since its letters waited one by one for room for their deaths. This one took 8.8 s there, in a single run on a loaded machine.

## Cost

A source keeps up to 4 MiB of books, or one larger book, in no account. A commit with a further one waits.
If a salvage finds results in cold files without a checkpoint, it cannot name their queues, and the operator must.
