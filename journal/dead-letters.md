# Dead letters that arrive once

**The problem.** An independent check drained one node under delay queues (a TTL, and dead-lettering) at 3,000 messages a second,
with no fault. It saw 7 unflagged repeats and 2 messages out of order. A leader published its dead letters like a client and buried
them when they were confirmed, so each new leader repeated what was in between. The documents called that a limit, and all three
checkers excused it. With the excuses gone, 124 of the first 300 seeds fail on the old code.

**The options.** Only the last was built. The others fell to these counter-examples.

| | cost | why not |
|---|---|---|
| Flag every letter that a new leader sends | nothing | Honest, but a planned drain still repeats work, and order is still lost when one letter is refused and the next is not. |
| Wait for the round to end before a handover | a slower drain | Does nothing for crashes. |
| The target remembers the highest position from each source | 2 numbers for each source | A new leader routes again. If a binding has moved, or the target was deleted and declared again, the letter goes two ways. A letter that waits for a route is below the mark when it gets one. |
| **Commit the routes, then send; the target remembers the round** | one more entry for each round | |

**What decided the details.**

- *A refusal is final for its round.* Otherwise a deposed leader's late copy could enter a full queue after the new leader had sent the
  letter to the queue bound in its place. With it, letters are never pinned to a full target.
- *A round is routed in one turn.* With `at-least-once`, a letter routed just before a bind would wait while the next went ahead.
- *A target can forget a source at any time.* Delay queues are often made for one delay and then expire, so receipts would grow for
  ever. Forgetting after a time makes a timer protect a promise. Forgetting on proof of deletion lets a deposed leader's late letter
  in. Instead a forgotten round can be recognised by its ticket, and is refused: see `inbox` in `internal/queue/letters.go`.
  100,000 sources leave a snapshot under 256 KiB.
- *In doubt, flag.* If the verdict is lost and the target is then deleted, nobody knows. Dropping the letter would look like "it went with
  the queue", but loses it if the source was down while an application emptied, deleted and declared its queue.

**What the simulator found later.** One seed in 1,500 did not come to rest: a target with room for two got under three letters a second. Each round had read
all 600 waiting letters from a slow disk again. They now stay in memory while rounds follow each other, and through pauses of up to
a second, which one more seed showed to be needed.

**What it costs.** A dead letter waits for three commits instead of two. Rounds are up to 1,024 letters, twice what they were.
A target without a majority stops its source's round; before, 511 letters could pass first.

`drover-lab run scenarios/drain-delays.yaml` is the first scene: `97d89e8` had unflagged repeats in 3 of its 60 queues, and now there are none. Delivery p99 for a
delay of 200 ms was 229 ms before and 237 ms after, in one run each. Check it also with `go test ./test/sim -run Seeds -seeds=0:10000`, or `drover-lab chaos --delays 20`.
