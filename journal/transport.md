# Transport: cheap small frames over many links

## The problem

The average queue is quiet, so most writes to a peer carry one small frame, and a node may have 1,000 links.
What counts is the CPU for one frame and the memory of an idle link. A dead peer must cost the sender nothing.

## Decisions

The alternatives were rejected by reasoning. Only what was built has been measured.

- **One connection each way**, not a shared one: no race over who dials, and the sender learns of a close
  from a read that otherwise never returns. It costs twice the sockets.
- **The sender frames batches.** The receiver reads a 4-byte size, allocates that and slices it. So there is
  no read buffer per link and no allocation per frame. Keeping one frame pins its batch, so batches stop at 64 KiB.
- **Send buffers are pooled across links**, so an idle link holds none.
- **TLS records are gathered.** `crypto/tls` makes a system call for each 16 KiB. Larger writes go through a
  pooled buffer and take one for each 256 KiB. Small ones skip it.
- **No deadlines on writes.** Heartbeats find a black hole sooner than a deadline could, and the caller then
  drops the link. One timer ages all links.
- **A full queue loses the new frame**, and says so. Closing the link instead would also discard what was
  queued, and a slow peer might never receive anything.
- **A new connection supersedes the old one at the receiver.** Otherwise frames left in the old socket
  could arrive after newer ones.
- **An idle link closes with a receipt.** Without one the close counts as a break, since the last frames
  may have gone into a black hole.
- **One key for the cluster**, from HKDF of the secret. There is no authority and no expiry, so no clock.
  Anyone who can connect sees the public key and can test guesses offline, so the secret must be long and random.
- **Past 1,024 unauthenticated connections the oldest is closed.** Refusing new ones would let idle
  connections lock real peers out.

## Measured

    go test ./internal/net/transport -run xxx -bench Send -cpu 1
    go test ./internal/net/transport -run xxx -bench Mesh -benchtime 1x -cpu 1

Both ends in one process on one core, over loopback, with TLS. Waking another process costs more.

| | time | allocations |
|---|---|---|
| one frame of 100 B | 5.3 µs | 4 |
| one frame of 1 KiB | 5.9 µs | 4 |
| 100 frames of 1 KiB together | 0.87 µs each | 9 in all |
| one frame of 1 MiB | 1.8 ms | 49 |
| opening a link | 0.86 ms | |

An idle link takes 31 KB of heap and stacks, both ends together, besides the kernel's sockets.
