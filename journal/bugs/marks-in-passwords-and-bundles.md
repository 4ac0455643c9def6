# A byte order mark became part of a password, or dropped the first certificate of a bundle

Status: fixed

## How it showed

An independent check of files saved them as Windows does. After `drover init`, the only administrator's password was not the one that had been typed. `--tls-client-ca` admitted the clients of one of its two authorities.
Signing keys and tokens were refused for reasons that were false.

## Cause

Eight places read a file, each in its own way. `AppendCertsFromPEM` succeeds if it can use any one certificate.

## Fix

All go through [one reader](../reading-users-files.md). A PEM file with a block that cannot be used is refused. A password is the one line of its file that is not blank, and a second such line is an error.

## Test

`text`: all. `pemfile`: all. `cli`: `TestPasswordsAndTokensAreReadAsTheyWereTyped`.

## Cost

A node refuses to start with a bundle that has a damaged certificate.
