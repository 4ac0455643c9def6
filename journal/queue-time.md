# A clock for TTLs that nobody can set

**The problem.** Entries carried the leader's wall clock, and a queue's time never ran back. A clock that jumped an hour ahead expired
everything at once, and after it was corrected a 1 s retry queue stood still for the hour. The simulator had jumped clocks by a day
all along, but no workload had a TTL.

| option | why not |
|---|---|
| Let time run back, or cap each step | Early by the jump, or late by every idle spell. |
| Each node uses its wall clock at start, plus its monotonic clock | Survives jumps, but not an election between two nodes that started with different clocks. |
| One clock for the cluster, from the metadata leader | Queues must work without the metadata, and a node that meets it late has to jump. |
| A new leader goes on from the last entry | A queue that was idle for 50 minutes of an hour's TTL, and then moves, waits another hour. An entry every few seconds would cure that, but idle queues must cost nothing. |
| **The copies tell each other the time** | |

A copy asks only if its queue has a timer, so other queues send nothing more. A follower asks ahead of need, so an election seldom waits;
one that must, waits for one round trip, or 500 ms at most.

**Two things that I first got wrong,** both on paper. A new leader cannot start with a rough time and correct it later: what it
stamped in between would expire early. And a reading belongs to one leader's term: if a later leader starts behind it, the holder would jump
ahead when it came to lead.

**What 8,000 seeds then found.** Six had a message come up to 1.6 s early. In each a clock had jumped, and all of the queue's copies had
restarted. The start of such an outage was read from the leader's wall clock alone; now both ends are medians of the copies'. With two wrong
clocks, or one of only two in reach, nothing can tell how long it lasted, so the simulator does not judge earliness after a jump and two restarts.

**What still uses the wall clock.** The length of an outage of all of a queue's copies, since a retry that was due during it should not
wait again; the `time` in `x-death`; and times that are only shown to people. `TestATTLIsTheSameWhateverClocksDo` has a ten-minute TTL
end between 0 and 100 ms late in seven such scenes.

**A TTL of zero** had a related fault. The state machine spared a message that was due "right now" until the end of the entry, so a
`basic.get` or a new consumer in the same entry found it. Now the publish itself offers it, once.
