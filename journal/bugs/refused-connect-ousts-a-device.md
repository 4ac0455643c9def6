# A refused MQTT CONNECT closed the rightful device

Status: fixed

## How it showed

In an independent trial, one van connected with another's client ID and got code 5. The other was closed all the same, and its will marked it offline. A user without any right to a session could also close its device at will.

## Cause

The connection claimed the client ID first, and checked the session's permission afterwards. A connection at its limit also claimed an ID that another user held.

## Fix

The claim carries the node's verdict on the permission, and the metadata refuses it before any change. The metadata also knows each holder's user. Another user needs read on the session's queue, and may not be at a limit.

## Test

`core`: `TestARefusedConnectChangesNothing`.

## Cost

The metadata keeps a user's name for each connection. A device without a right to its queue that moves to a new user is refused until its old connection has ended. It needs cluster version 7.
