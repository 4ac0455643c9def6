# The tools must see seats

**Problem.** A seat has no `Replica`, and has a stream only if it has bodies. So whatever went by streams or replicas skipped it, or had to wake it.
Each tool got a scene in `core/aboard_test.go`, with queues that are aboard and hold a message.

| tool | at first | now |
|---|---|---|
| `inspect` | listed each shelf as a queue, no empty seat, and the others with the members that they had when they boarded | lists the seats, from their shelves |
| `inspect --salvage` | found every body, but had no line for an empty seat, so a stale copy elsewhere looked like the latest | has a line for each |
| backup | woke every seat on all three members, up to 1,024 in a turn. A node that holds a million seats has no memory for that. | reads seats where they are |
| `proceed-without` | counted 3 waiting queues where there were 30 | counts seats |
| a blackout after a move | the leaver's answer woke every seat | wakes none |
| listings, browsing, `recover`, the scrub, salvage of a wreck, erasing, readmitting forgotten queues | were right | |

The scenes also showed that a queue which had never had an entry did not board.

**Backups.** A leader shows that it still leads by a roll of its followers. That check now belongs to a queue and a term, and not to a leader's object, so a queue may board, merge or wake in the middle of it.
A seat answers a roll without waking. One roll for a whole shelf would send fewer messages, but would have to name seats, which only `multiraft` knows how to do. It was not built.

Browsing, `explain` and `recover` still wake the one queue that they are asked about. It boards again.

**Several cells.** Those scenes are simulated, with one cell. `TestTheToolsFindTheSeatsOfEveryCell` in `interop` runs the listing, backup, restore, `inspect --salvage` and `republish` against real nodes with four cells.
