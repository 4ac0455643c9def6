# A replaced machine that woke up went on serving a deleted user, and kept its messages

Status: fixed

## How it showed

A machine hung, a spare took its name, and the old one thawed. A user who was then deleted took 100 of 100 new messages through it. A replaced machine that booted again still held messages after five minutes.

## Cause

The metadata leader gave no feed to a disk that had lost its name, so the node never heard of the replacement, of changes to users, or of the removal of its copies.

## Fix

Such a disk joins like a removed node. It gets the feed, lets its clients go, and erases the copies that have moved. This was mended after `5234f1b`, and both cases were played again on real processes.

## Test

`TestAReplacedMachineThatReturnsHearsOfItAndGivesUpItsCopies` in `internal/server/core`.

## Cost

None.

## Attack

An independent check reran the scenes that first showed this, on real processes, and they passed. It tried no variant.
