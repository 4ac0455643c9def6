# An import said "Everything was taken over" of a file that it had garbled, or read in part

Status: fixed

## How it showed

An independent check of users' files saved one as Windows-1252. A binding with the key `zürich` routed 0 of 10 messages, and a pattern that excepted `löhne` allowed it.
A repeated section, a second document and a repeated argument were dropped. Another check lost 4 of 4 settings of a vhost's own export.

## Cause

`encoding/json` replaces bad bytes, keeps the last of two keys, and ignores unknown ones. The import took its silence for success, and listed only sections that were lists.

## Fix

Every request body is checked for its text, repeated keys and a second document, in `web.readJSON`. Each item's keys are compared with the tags of its struct, so no second list can fall behind.
An unknown key is listed, and refuses a policy, since a misspelt `apply-to` widens it. Two different items of one name are listed. One vhost's settings go to the vhost that its items name.

## Test

`interop`: `TestABodyThatADecoderWouldChangeIsRefused`. `rabbit`: `TestAnImportTakesOrListsEveryKey` and `TestTheExportOfOneVHostBringsItsSettings`.

## Cost

A file is parsed three more times. One with keys of its own, such as comments, now exits with 3.
