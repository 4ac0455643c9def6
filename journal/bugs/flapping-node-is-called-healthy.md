# Health was `ok` half of the time while a node that loses large packets flapped

Status: fixed

## How it showed

An independent check saw it. On three real nodes, with packets of over 1,400 bytes dropped at one of them, it went down and came back every 4.5 s. Health was `ok` in 49 of 100 looks.

## Cause

A new connection works until its first large frame. Each return ended all warnings.

## Fix

A run that goes down again within 10 s of its return raises `links_slow`, until it has stayed up for that long. In the same scene health was never `ok` from the second outage on. The first cannot be told from a short cut.

## Why it may still flap

Such a node answers small frames, and stalls at each large one, on every link. So it really is in and out of reach, and no other node can carry its traffic. Only its network can be mended, and the warning says what to check. We judge the flapping to be no bug, as long as it harms nobody else.

That was checked once at `f017a512`, on three real nodes, for 45 s. A client of another node sent messages of 4 KB to six queues. All 1,360 were confirmed and delivered once. One confirm took 1.56 s, and the others at most 0.16 s.
Health was `ok` only before the first outage, and for about 2 s after it. From 7 s on it was never `ok`.

## Test

`controller`: `TestANodeThatFlapsIsWarnedOfWhileItIsUp`.

## Cost

After two pauses or cuts in quick succession, health is `degraded` for 10 s more.
