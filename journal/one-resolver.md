# One resolver routes publishes, commits and dead letters

## The problem

A publisher, the rehearsal of a commit and the survey of dead letters each walked the exchanges with a finder of their own. Each also asked for a missing lease, and remembered missing exchanges, in its own way.
The rehearsal repeated the publisher's checks too. So a rule about imports had to be written three times.

## The design

`broker/resolver.go` does the walk for all three. A walk never waits. It stops at an exchange without a lease, and its caller asks for that and walks again. It leaves a trail, which has the first exchange and what it met of an import.
Each caller judges that trail by its own rules, since a dead letter may enter an internal exchange and a publish may not. A rehearsal calls the same function as a publish, so the two cannot disagree.

To continue a walk from where it stopped would save steps, but would mix the bindings of two instants. It was not built.

A rehearsal used to keep routes whose leases had ended. It now waits for leases for 30 s, as the publishes that follow it do.

## Speed

`BenchmarkPublish` in `broker`, on one core of a loaded machine. These are the medians and ranges of 120 alternating runs, in ns for each message.

| the exchange | before | after |
|---|---|---|
| default | 1,334 (945 to 1,857) | 1,348 (975 to 1,852) |
| topic, with one queue | 1,744 (1,395 to 2,153) | 1,762 (1,106 to 2,252) |
| without bindings, so no queue works | 583 (301 to 787) | 645 (313 to 1,120) |

So a message that reaches a queue costs about 1% more here, where there is no disk or socket. The last row's difference came in every series. A profile puts 11 ns of it in routing, and the rest in code that did not change. The reason was not found.
To return the route through a pointer, and to set the walker's fields singly, each looked worth 10 ns in the profile. Neither gain could be told from the noise.
The next thing to try is to stop passing a `letter` by value.
