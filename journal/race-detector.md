# The race detector in CI

CI failed in `make race`, and took over 25 minutes to do so. Running all of it on a busy machine showed four things to mend.

## The detector crashed

`internal/amqp/auth` died with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`, or with a segmentation fault. The first guess was that
a thousand goroutines with timers were too many. That was wrong. Under `testing/synctest` in Go 1.26, all timers of a bubble run in one context
of the race detector (`unlockAndRun` in `runtime/time.go`). A timer that is already due when it is awaited runs on the goroutine that awaits it,
so two goroutines can use that context at once. [golang/go#78156](https://github.com/golang/go/issues/78156) reports such a crash too.

| a bubble that awaits `time.After(d)` 20,000 times | crashes in 10 runs |
|---|---|
| 1,000 goroutines, `d` = 1 ns | 0 |
| 1 goroutine, `d` = 0 | 0 |
| 2 goroutines, `d` = 0 | 8 |

`Verify` waits for what is left of a refusal's delay, which is nothing after a long wait for a hash. It now starts a timer only if some is left.
`TestGuessesDelayAFirstLoginByOneHash` is unchanged. It crashed in 24 of 100 runs before, and in none of 200 after. A smaller crowd would only
have made the crash rarer. The other tests that use `synctest` cover `strangers`, `web.Turns` and the watchdog, whose timers all start with a positive delay.

## The simulator took 1,460 s

None of its tests looked at `-short`. A simulated cluster runs on one goroutine, so the detector can find only state that two clusters share.
`-short` now skips the package, and `make race` plays eight seeds side by side. `make test` runs all that it did.

## The gateway leaked its memory budget

`TestTLSAndListing` sometimes ended with 256 bytes still charged. That was a bug in the gateway. The loop gave output to the writer, and charged for it afterwards.
A quick writer's refund came first, and was cut to what the connection held. The charge then stayed until the node restarted.
The loop now charges first. The test failed in both of two series of at most 1,500 runs before, and passed 3,000 runs after.
`TestOutputIsChargedBeforeItIsWritten` checks the order directly.

## A client's unit test failed on a busy machine

`make interop` ran all of amqp091-go's tests, and `TestNotifyClosesAllChansAfterConnectionClose` failed. It talks to a fake server in memory, and
allows itself one millisecond. The client's 159 tests without the `integration` tag all pass with no broker running, so they say nothing about Drover.
They are now left out, and the 92 that use the cluster remain.
