# Go's collector ended a failing test with "found pointer to free object"

Status: fixed

## How it showed

An independent tester [took a fix of imports out](imports-act-on-each-others-leftovers.md), at `a69d725`. The test then failed, as it should, and often crashed. With that change and a low `GOGC`, 20 of 30 runs crashed again.

## Cause

It is a bug of Go 1.26.8, and needs neither `unsafe` nor a coroutine. This program crashes in 10 of 10 runs, and not without its `panic`:

    type large struct{ p [16]*[96]byte }
    var neighbour *[96]byte

    //go:noinline
    func fill(a *large) { a.p[3], neighbour = new([96]byte), new([96]byte) }

    //go:noinline
    func f(a large) {
        defer func() { runtime.GC(); recover() }()
        fill(&a)
        runtime.GC()
        panic(1)
    }

    func main() { f(large{}) }

By the runtime's source, a panic or `Goexit` keeps a pointer to the frame whose deferred calls it runs, and that is also the address of the function's first argument.
If that argument's address was taken, the collector scans it again, although it was dead and its contents were freed. `gccheckmark` found the stale pointer in just that argument of the importer's `run`.

| guess | crashes |
|---|---|
| An optimization: `-N`, no open-coded defers, no slices on the stack, no removal of dead stores | 18, 15, 15 and 18 of 30 |
| A race with the collector: it stops the world, no preemption, no shrinking of stacks | 6, 8 and 8 of 15 |
| The unwinding: `Errorf` in place of `Fatalf` | 0 of 15 |

## Fix

That function has had no deferred call since imports hold their vhosts. The bug needs a panic, and a node outlives only Raft's and an HTTP handler's.
The functions that recover Raft's have a pointer as their first argument, whose address is not taken. The HTTP handlers were not all read.

## Test

None, since the cause is outside Drover.

## Cost

None.

## Attack

An independent review built that program with Go 1.26.8. It crashed with the same words in 20 of 20 runs, and in none of 20 without its `panic`. It imports only `runtime` and starts no goroutine, so the bug is Go's.
That the importer's crash was this one rests on the trace above, which was not repeated. Go itself is not mended, so a handler that panics could still end a node.
