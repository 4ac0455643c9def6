# Crowds at the metadata

When 200,000 clients connected at once to 56 machines, nodes closed up to 991 connections because the metadata had not answered. When 41 clients listed a million queues at once, none got the list.

Both were work that fed on itself. Each node sent up to 1,024 requests, and repeated them every 2 s, so the leader's line grew longer than the timeout, and was mostly repeats. Each reader had the same parts of the list encoded again, and gave up before its turn.

`storm_test.go` in `control/controller` reproduces them, with a leader that takes 5,000 messages a second, and with a sort that takes 11 s. On those machines, a later blackout with as many clients [still closed 22,000 connections](bugs/new-metadata-leaders-stall-after-a-large-blackout.md).

| | failed | messages to the leader |
|---|---|---|
| 60,000 lookups, before | 8,774 | 187,898 |
| no repeats while other answers keep coming | | 145,379 |
| with the changes below | none | under 72,000 |
| 41 readers, before | 41 | |
| with the changes below | none | |

The second row lost because the leader answers each node in a burst, so the line seems to stand still for seconds.

- The nodes of a cluster divide one window of 32,768 requests, which is about a second of the leader's work.
- Lookups of one name that wait for their turn share a request.
- In a crowd, a lookup is repeated after 8 s, and not 2. It may wait 15 s longer while others are being answered.
- Leases have their own share of the window, so that a crowd does not hold up publishes.
- Readers of one list share its encoded parts, and a part may take 25 s.

At first each list kept its last eight parts, whatever their size. With arguments of 64 KiB, that took a node past its limit of 256 MiB in `TestFindings`.
The older parts are now bounded by bytes too, and six runs peaked at 222 to 245 MiB.

The changes were not measured singly. The leader's one loop still bounds how fast a crowd is served.
