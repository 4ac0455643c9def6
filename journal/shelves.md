# Shelves

Moving, restarting and collecting all visited every idle copy. A shelf is one Raft replica that stands for up to 512 of them.
[docs/internals/shelves.md](../docs/internals/shelves.md) has the design.
