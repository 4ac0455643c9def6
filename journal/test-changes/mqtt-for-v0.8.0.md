# Tests of MQTT that changed for v0.8.0

| test | change | why |
|---|---|---|
| `mqtt`: the malformed packets | A PUBLISH with DUP and QoS 0 is no longer among them. A SUBSCRIBE of 3.1.1 with DUP took its place. | [The first is now accepted](../bugs/ordinary-devices-cannot-stay-connected.md), and `TestMQTTOverRealSockets` requires that. The second must still be refused now that 3.1 may send it. |
| `meta`: the tests that fill a vhost with retained messages | They name `sixthRetainedPayloadBytesMax`, which has the value that they used before. | The bound of version 7 is 2 MiB, and `TestALargeMessageIsRetainedAndALargerOneWithQoS0IsPassedOn` checks it. |
| `queue`: the tests of digests | They pass no thrift to `AddDigests`. | It has a new argument. |
| `devicetest` | Its wire calls `Shut` in place of `Abort`, and can be blocked or stalled. | The gateway does the same. |
| `gateway`: `TestAWebSocketsFramesAreOneStream` | A Close frame must end the stream with `errFramesClosed`, and not with a bare end of file. | The connection tells the two apart, to answer the frame. |
