# A burst of declarations closed its connections when the metadata's leader was starved

Status: fixed

## How it showed

In an independent check of starved clusters, 16 nodes shared one core with 16 busy loops, and were asked for 10,000 queues, 5,000 at a time. In four runs of four, 7 to 16 of the 16 connections were closed with 541. With 1,000 at a time all were answered.

## Cause

Up to 32,768 requests went to the leader at once, which assumes a fast leader. A slow one worked on all of them together, placed most several times, and finished few. And a declaration failed after 25 s even while others were being answered.

## Fix

Declarations of queues have a window of their own (`feed/declares.go`). A cluster begins with about 1,024 at the leader. A node's part grows by one with each answer that takes under a second, and is halved when they take 2 s.
A declaration that only waits in that line does not expire while others are answered. The same burst then took 44 s, and no connection was closed.

Keeping the members' answers from one placing to the next was tried too, and took 39 s. It was left out, since it lengthens the time in which a queue can be born on nodes that have just died.

## Test

`core`: `TestABurstOfDeclarationsWaitsInLineForAsLongAsTheLineMoves`. `feed`: `TestTheWindowOfDeclarationsFollowsTheLeadersAnswers`.

## Cost

A burst needs up to four round trips to reach the old window. Where every declaration takes over a second, the window stays at its least. A client can now wait longer than 25 s for its answer.
