# Status could say for a second that no bytes were left while small backlogs were moving

Status: fixed

## How it showed

Seed 1 of `TestSmallBacklogsMoveFromFileToFileOnShelves` failed after an unrelated change of the random draws. Half of the bytes were still to move, and status said that none were.

## Cause

A shelf happened to report just as its move began, before the new copy had said what it lacks. Under 1 MiB that counted as nothing, and a shelf's ordinary steps are not reported for a second.

## Fix

Until the new copy has answered, a shelf with over 64 KiB counts all of its bytes as left.

## Test

`sim`: `TestSmallBacklogsMoveFromFileToFileOnShelves`.
