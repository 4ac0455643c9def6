# A late write undid a verified backup

Status: fixed

## How it showed

An independent check against the documents of S3 had a gateway answer one early write with 504, and apply it after the backup had been verified. The backup became unfinished or damaged.

## Cause

Each checkpoint and the final state were written to the same two names.

## Fix

Each checkpoint has names of its own. No name is given two contents.

## Test

`backup`: `TestNoNameIsGivenTwoContents`.

## Cost

Two deletes for each checkpoint.
