# A recovery of the metadata flipped queues' de-duplication, keys, timeouts, retries and yielding

Status: fixed

## How it showed

An independent review recovered the metadata from a copy that had missed changes of policy. Limits stayed loose, as promised. But a queue whose de-duplication had been turned off stored 1 of 10 confirmed messages, three workers held one key,
and an old timeout dropped a job. A forgotten queue that was taken back no longer yielded to a consumer of higher priority.

## Cause

The settings were listed by hand in six places, and a new field compiled without any of them. Three lists had fallen behind.

## Fix

`queue/aspects.go` has one row for each setting. It says whether that is a limit, another rule of a policy, fixed at birth, or derived from the record, and what it keeps when the metadata goes back.
Loosening, the revisions of changes, and what a copy's label keeps all follow from that table. Where neither value is the looser, the queue keeps its own.

Under cluster version 4 a record has the revision at which each rule last changed. Before that it has no room for them, so any later change of a queue's settings brings back all its rules.
The two encodings are stored formats, and are still written by hand. Tests walk every field through both.

## Test

`queue`: `TestEverySettingHasOneAspect`, `TestEverySettingOutlivesItsEncoding` and `TestARuleThatTheMetadataHasLostStaysUntilItIsChanged`. `steward`: `TestALabelKeepsWhatIsFixedAtAQueuesBirth`. `core`: `TestAQueueKeepsTheRulesThatTheMetadataHasLost`.

## Cost

A record takes 40 more bytes of memory.
