# A letter that was routed by `BCC` was dropped if it died again after `move-back`.

Status: fixed

## How it showed

An independent tester of the operator's tools found it. After its second death the message was in neither queue. With `CC` it reached the dead-letter queue again.

## Cause

`move-back` published the letter as a consumer sees it, which is without the hidden header that keeps those keys.

## Fix

It puts that header back. In the tester's script the letter now arrives both times.

## Test

`TestALetterThatIsMovedBackKeepsTheKeysOfItsBCC` in `internal/frontend/broker`.

## Cost

None.

## Attack

By an independent tester, at `57976e6`. A letter routed only by `BCC` passed through two dead-letter exchanges and was moved back one step, and the hidden header never showed. A further death of that letter after the move-back was not tried.
