# A machine that was suspended confirmed under a lease that had ended

Status: fixed

## How it showed

An independent check against the standards found it. A node slept for 12 s, and a queue was bound meanwhile. After waking it confirmed 20 publishes, and none reached that queue. The sleep was played: the check stopped the process, dropped its packets, and set its monotonic clock back.

## Cause

Linux stops `CLOCK_MONOTONIC` in a suspend, and the loop's clock was that one. It times every lease, and the detection of a standstill.

## Fix

The loop's clock adds the time that the machine has slept, so a suspend looks like any pause. Each turn begins by comparing the wall clock with the monotonic one. Only if they have moved apart does it ask the kernel for `CLOCK_BOOTTIME`, which tells a suspend from a clock that was set.
The two checks of a lease that run off the loop, before an unflagged delivery is written and at a login, make the same comparison.

To compare at every reading was given up. It takes 100 ns where a plain reading takes 36, on a busy machine, and a message reads the clock many times.

## Test

`TestTheClockRunsOnThroughASuspendAndIgnoresTheTimeOfDay` and `TestATurnBeginsByNoticingASuspend`. The check's script now loses 0 of 20. No real suspend was tried.

## Cost

About 60 ns for each turn, and for each write that has unflagged deliveries. A hypervisor that stops both clocks is not covered, and neither is macOS.
