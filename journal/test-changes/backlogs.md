# Tests that changed with the moving of backlogs

No limit, timing or seed of a fault test has changed, and none was deleted. These changes to shared rigs alter what existing seeds play. [An independent reader](review-after-births.md) has since checked most of them.

| where | change | why |
|---|---|---|
| `memnet` | Frames of the lane for blocks get a second random delay, and pass through the pool of buffers | The real lane has two connections, and uses its buffers again. |
| `test/sim/sim.go` | In about half of the storms, any backlog makes a transfer | The default of 256 MiB is never reached there, so no storm would have moved a leader for one. |
| `test/sim/seats.go` | A seat is woken by chance more often while its shelf is filling. A scene may turn such wakes off | The first aims at the new state. Only the new scenes of small backlogs use the second, and they wake queues by publishing. |
| `test/sim/seats.go` | A seat lacks bodies if it lacks cold blocks | So the audit of bodies covers those seats. |
| `TestOnlyMessagesThatWaitAreSpilled` | Its stragglers are 30 messages of 1 KiB, and not 100 | It states the rule for spills, which [has changed](../small-backlogs.md). A new test has the 100. |
| `transport/splice_test.go` | It reads a count where it read a flag | The field was replaced. |
| `core/replaced_test.go`, `open_replaced_test.go` | The first backlog is 24 messages, and not 40. The last is still the damaged one | The scenes need it to stay in the log of the absent copy, and 40 are now spilled at rest. |
