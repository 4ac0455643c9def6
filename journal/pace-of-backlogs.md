# The pace of backlogs

After [bytes off the confirm path](bytes-off-the-confirm-path.md), a trace of the receiver showed that a move ran at 1,400 to 1,700 MB/s at its best, and lost its time elsewhere:
in a slow first second, in the leaver's erasure, and to a pace that was held down because loops waited for cores behind bulk work.
