# A peek showed only part of what was asked, and did not say so.

Status: fixed

## How it showed

Found by an independent tester of the core, whose run of the promise check broke P83: a peek at 1,000 of 3,000 messages showed 789. While leaders were handed over, 10 peeks of 260 were short.

## Cause

A browse that lost its leader, or failed a read, counted as an answer if it had even one message.

## Fix

It says that it was cut short, and the peek asks up to four times. Only then does it give the part, since consumers or damage can cut every one short.

## Test

`queuehost`: `TestABrowseThatLosesItsLeaderSaysThatItWasCutShort`. In the tester's scene none of 475 is short.

## Cost

A peek at a queue that is being consumed can take 0.4 s longer.

## Attack

By an independent tester, at `c76f406`. While the leader was killed, stopped or frozen 14 times, all 543 answers to a peek at 1,000 were whole and without gaps; nine more peeks got a 503 or no answer. The earlier build gave 3 short answers of 295. Beside a consumer, all 333 were whole.

By an independent tester, at `2855ccb`. Its test passes with the fix, and fails if a browse does not say that it was cut short, in one run each. The other half of the fix, that the peek asks again, can be taken out without failing any test of the admin packages. The tests with real clients were not run that way.
