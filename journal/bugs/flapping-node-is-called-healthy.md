# Health was `ok` half of the time while a node that loses large packets flapped

Status: fixed

## How it showed

An independent check saw it. On three real nodes, with packets of over 1,400 bytes dropped at one of them, it went down and came back every 4.5 s. Health was `ok` in 49 of 100 looks.

## Cause

A new connection works until its first large frame. Each return ended all warnings.

## Fix

A run that goes down again within 10 s of its return raises `links_slow`, until it has stayed up for that long. In the same scene health was never `ok` from the second outage on. The first cannot be told from a short cut.

## Test

`controller`: `TestANodeThatFlapsIsWarnedOfWhileItIsUp`.

## Cost

After two pauses or cuts in quick succession, health is `degraded` for 10 s more.
