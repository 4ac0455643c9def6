# A drain's close destroyed the PUBACKs that it owed an MQTT client

Status: fixed

## How it showed

An independent check of client libraries put a node into maintenance beside a device that was behind with its reading. 17 readings were stored and never acknowledged, so the device sent them again.

## Cause

The node closed the socket once the kernel had the last bytes. The device's next packet got a reset, which discarded them.

## Fix

If a publish has been answered in the last minute, the node closes only its own half, and reads on until the client closes or 10 s have passed. A successor cuts that short.

## Test

`node`: `TestMQTTOverRealSockets/a_client_that_goes_on_writing_after_the_node's_close`.

## Cost

Such a client that ignores the close keeps its socket for 10 s, and a drain or a stop waits for that. At first this held for all clients, so one idle device made every stop take 10 s.
