# Devices that did not read their retained messages took a node past its memory limit

Status: fixed

## How it showed

An independent check of Drover at its limits had 4,000 devices subscribe to six retained messages of 120 KB, and then stop reading. A node of 1 GiB took 2,251 MiB.

## Cause

Each connection fetched a page of retained messages without asking any account, and held it until its socket took it.

## Fix

A page is paid for before it is asked for, in an account that vhosts share fairly, and the question says how large it may be. While that account is spent, a page may still have 4 KiB.
So a SUBACK never waits, nor does a small message. With 5,000 such devices the node now takes 607 MiB.

The price is that a client whose next message is larger waits behind those of its vhost that do not read, until their writes time out after a minute. Its later messages wait too.
While v0.7.0 leads the metadata, it ignores the size, and pages are paid for when they come.

## Tests

`core`: `TestClientsThatDoNotReadGetOnlyTheRetainedMessagesThatFit`.
