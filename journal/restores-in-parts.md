# Restoring whatever a cluster has accepted

A verified backup could not be restored into its cluster's twin, in [three ways](bugs/backup-does-not-fit-its-twin.md). In each, a writer had no bound where its reader had one.

## A file that no node can read at once

A node reads a file of at most 1/32 of its memory limit. A node of 1 GiB holds 100,000 users, whose export has more than that.

| option | verdict |
|---|---|
| Raise the bound | No. It is what an import takes of a node's memory |
| The command cuts the file into several | Not built. An import judges each policy against all queues and routes of its file, and a hold knows a file by its digest. Parts would have needed a second set of those rules |
| The node takes the file in pieces, and joins them | Not built. It would still need the memory |
| The command runs the import, and sends the node its steps | Chosen |

The importer already knew nothing of HTTP, since dry runs play it on metadata of their own. It needs a catalog and a way to send a command, and `/v1/import/step` is both. So there is one importer, one hold and one digest, wherever it runs.
A file of up to 1 MiB still goes whole, which saves fetching the catalog. Restores, `migrate` and `definitions import` share that function. A plain `POST /api/definitions` keeps its bound.

On four cores of a busy machine, 100,000 users were restored into a node of 1 GiB in 31 s.

## Very many vhosts

One command claimed them all, and may have 4 MiB. They are now claimed 1,000 at a time, in order, so two imports cannot wait for each other. Each claim gives a ticket, and the last is good for all older holds.
That would also cover a hold which another file took in between, so the earlier parts are claimed once more after the last. A field that continues a ticket would have needed a cluster version, and had a like gap. 14,000 vhosts took 34 s.

## Bounds that depend on the order

We expected only the retained messages to be refused. But the catalog has the same flaw twice: it is tested before an item is added, and small vhosts may use a margin that large ones may not. A test with two vhosts showed it.

| option | verdict |
|---|---|
| Send the largest item last | It mends only the first flaw, and not for retained wills, which pass the bound unasked |
| No bound during a restore | No. A large backup would end a small cluster |
| The most that any order can reach: the bound, its margin of a quarter, and 1/64 for the last item | Chosen. The bound on a vhost's retained messages does not apply at all |

A node of 2 GiB took 140,000 users, and then sessions until it refused one, at 42,293. Its backup was restored into a twin with an interruption, whole.
A plain import gets no such room, since it would let an administrator use up the margin of the small vhosts. It lists what it could not take.
