# A refused MQTT CONNECT closed the rightful device

Status: fixed

## How it showed

In an independent trial, one van connected with another's client ID and got code 5. The other was closed all the same, and its will marked it offline. A user without any right to a session could also close its device at will.

## Cause

The connection claimed the client ID first, and checked the session's permission afterwards. A connection at its limit also claimed an ID that another user held.

## Fix

The claim carries the node's verdict on the permission, and the metadata refuses it before any change. The metadata also knows each holder's user. If the holder may read the session's queue, another user needs that right too. Nor may it be at a limit.
The first fix protected every holder. An independent check of it found that a user without any right could then lock out a sensor that only publishes, by coming first.

## Test

`core`: `TestARefusedConnectChangesNothing` and `TestAUserWithoutARightToAClientIDLocksNobodyOut`.

## Cost

The metadata keeps a user's name for each connection. A device without a right to its queue is not protected. It needs cluster version 7.
