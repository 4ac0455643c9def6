# Sound backups were called damaged, or could not be made or restored

Status: fixed

## How it showed

An independent check of backups found every backup of a salvaged queue damaged, and could not restore a queue that v0.3.0 had accepted. An independent check against the documents of S3 failed with a listing that has no tokens, an ignored `Range`, an answer without `Content-Length`, Object Lock, and a 404 for the delete of an absent object.

## Cause

A queue counts the messages that it has given up until their page is loaded. A restore checked arguments by today's rules. The S3 client assumed the habits of one server.

## Fix

A restore passes over what was given up, and may declare what the first release accepted. The client pages by markers, checks `Content-Range`, takes a whole object in place of a range, sends `Content-MD5`, and accepts `NoSuchKey` for a delete.

## Test

`backup`: `TestMessagesThatASalvageHasGivenUpAreNoDamage`. `meta`: `TestOnlyARestoreDeclaresWhatTheFirstReleaseAccepted`. `store`: `TestAReadGivesTheBytesThatWereAskedForOrFails`, `TestAListingGoesOnFromItsLastName` and `TestAWriteHasTheDigestThatObjectLockDemands`.

## Cost

An MD5 of each object. A server that ignores `Range` sends the start of a pack again for each chunk.
