# `drover recover` was refused again and again for a queue that had lost its majority while two of its copies moved.

Status: fixed

## How it showed

Found by an independent tester of moves, on real processes. A drain was moving queues from A, B and C to A, D and E. A and E died for good, and D rebooted.
`drover recover` then answered that the copy had changed meanwhile. In three runs of three it refused 7 to 20 queues, and 4 to 9 of them still after eight tries. Nothing was lost.

## Cause

B and C cover every quorum for D, but are no majority with it. So D never reaches its floor, and asks again about every second. Each round has a fence, which raises the survivor's term.
The survivor took a new term for a sign that the majority had returned, except [after a waiver](recover-refused-after-a-waiver.md).

## Fix

A new term refuses the order only if the survivor has voted for another copy in it, or it has overtaken the new era. A new entry, leader or configuration still does.

## Test

`TestACopyThatKeepsAskingInMidStepLetsARecoveryThrough`, in `internal/server/core`, and `TestANewTermRefusesARecoveryOnlyIfItHasAnElectionOrOvertakesTheNewEra`, in `internal/control/steward`.
With the tester's script, the first `recover` succeeded in two runs of two. Without the fix, two queues were still refused after eight tries.

## Cost

A missing node that returns between the assessment and the order no longer stops the recovery by its fence alone. It does once there is an election.

## Attack

By an independent tester, at `57976e6`. With moves caught in mid-step, the first `recover` succeeded in two runs of two. In 17 more the dead nodes were started 0 to 3 s into the command, which either refused or went through, and nothing confirmed after their return was lost. Four runs lost 8 to 12 messages that were confirmed just before the kill, after the survivor had died, which is what `--accept-loss` gives up.
