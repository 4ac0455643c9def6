# Sockets that never logged in took the log's file descriptors, and the disk was blamed

Status: fixed

## How it showed

An independent check of limits opened 4,200 idle sockets to a node with 4,096 descriptors. Confirms stopped for 8 s, and status advised draining the node for a failing disk.

## Cause

Only connections that had logged in were bounded by the descriptors. Each port's places for strangers came on top. And every error but a full disk counted as a fault of the disk.

## Fix

One plan divides the descriptors: half for AMQP connections, a quarter for the strangers of all ports, and the rest for files, peers and users' requests. A lack of descriptors is logged as that, and is no fault of the disk.

Equal rooms were tried first. With 20,000 descriptors they cut AMQP's 4,096 places to 1,250, though a crowd that reconnects comes just when few connections are open. So AMQP's strangers also use the places that its connections leave free.

The tighter bound at first let a flood turn a newcomer away, because a closed socket counted until its goroutine had ended. It now stops counting when it is closed.

## Test

`interop`: `TestIdleSocketsOnEveryPortLeaveTheNodeItsDescriptors`. `scrub`: `TestALackOfDescriptorsIsNoFaultOfTheDisk`.

## Cost

Under about 30,000 descriptors, or 60,000 behind proxies, some ports have fewer places for strangers.
