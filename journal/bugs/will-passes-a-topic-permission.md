# An MQTT will passed a topic permission, and was counted for the administrators

Status: fixed

## How it showed

An independent check gave a user one key on an exchange behind `amq.topic`. Its publish with another key was refused, and the same message as a will was delivered. `drover top` showed wills under the administrators.

## Cause

A will was checked only at `amq.topic`, and then published through a connection without a user.

## Fix

The sender opens a connection as the will's author, with its client ID. A token is gone by then, so its will takes the scopes for its key along, in the header that dead letters use for that.

## Test

`core`: `TestAWillIsAPublishOfItsAuthor`. `auth`: `TestAPublisherTokenHasTheKeysOfItsOriginal`.

## Cost

The will of a token that connected before the finalize is still sent without a user.
