# A sound node was called sick when all were short of CPU

Status: fixed

## How it showed

In an independent check of starved clusters, 16 nodes shared one crowded core and got bursts of declarations. In three runs of six the metadata's leader was called sick for its process, and handed over in the middle of the burst. The logs also had a false `clock_skew` of up to 5 s.

## Cause

A late loop was excused only while its process got a quarter of a core. On a crowded host the busiest node gets far less, and is over ten times as late as its idle peers.
Two late reports in a row looked like a clock that is behind.

## Fix

Each peer now says how late it has been for each second of processor time that it used, which needs cluster version 7. Where the peers are late too, a node is excused three times as much for the time that it has used.
A process that is stopped uses none, so it is still named. A clock's skew must also exceed what slow round trips to its node could explain.
[The window for declarations](burst-of-declares-fails-when-cpu-is-short.md) shortens the leader's turns as well, and what each change gains by itself was not measured.

## Test

`verdict`: `TestTheBusiestOfSomeProcessesThatShareACrowdedCoreIsNotSick`.

## Cost

A node that is busy and starved is named later, or not at all, while its peers are short of processors too.
