# After the metadata had lost entries, a limit that had been lifted came back and dropped confirmed messages.

Status: fixed

## How it showed

An independent check staged it in simulated time. An operator raised a policy's `max-length`, deleted the policy, or exempted one queue from it, and the queue grew.
The metadata then returned from a backup, or was recovered from a voter that was behind. The intact queue was cut down to the old limit, or expired.
Where nobody had noticed the loss, [an earlier fix](queue-ignores-its-policy.md) had brought this about.

## Cause

A record that had been moved past the lost entries looked like a new choice of the operator's.

## Fix

A record notes the revision that last changed its settings. If a queue took other settings at that revision or later, those are from lost entries. Its leader then takes the looser of each limit,
keeps a dead-letter exchange that only one of the two has, and logs a warning. The next change of a limit applies in full, [to that limit](one-limit-brings-back-the-others.md).

To keep the queue's own settings would be simpler. But they may be the stricter ones, and the operator may have lifted them just before the queue's nodes returned.

## Test

`TestAPolicyThatTheMetadataBringsBackDropsNothing`, in `internal/server/core`.

## Cost

Records have a new field. Until the policy is changed, such a queue can hold more than the policy that is shown for it allows, and only the log says so.

## Attack

By an independent tester, at `8c08065`. The queue kept its messages through the recovery, and through an import of the lost policies. Setting them again one by one, or setting an unrelated operator policy, cut it from 300 to 10 or 20 ([its entry](one-limit-brings-back-the-others.md)). A renamed queue kept its messages, unless they had a TTL ([its entry](forgotten-delays-dropped-before-the-bind.md)).
