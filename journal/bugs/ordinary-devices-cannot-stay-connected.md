# Ordinary MQTT devices could not stay connected

Status: fixed

## How it showed

Two independent checks found that a retained message of 400 kB, the repeats of MQTT 3.1 and a user with a colon each ended a connection. So did DUP with QoS 0, a will's flags without a will, and an empty password beside a certificate, which RabbitMQ takes. A WebSocket got no Close frame, and no Pong before its login.

## Cause

The bound on a retained message was 128 KiB. The parser knew only the rules of 3.1.1, and applied each to the letter. A user name was cut at its last colon.

## Fix

The bound is 2 MiB, which is half of the largest command. A larger message with QoS 0 is passed on. The harmless departures are accepted, and a name is cut where that gives a vhost and a user which exist.
Two differences stay on purpose. A WebSocket without a sub-protocol is accepted, since to refuse it would stop clients that work. TLS has no suite with RSA key exchange, since those are not safe.

## Test

`core`: `TestALargeMessageIsRetainedAndALargerOneWithQoS0IsPassedOn`. `node`: `TestMQTTOverRealSockets`. `mqtt`: `TestAUserMayHaveColons`.

## Cost

An entry of the metadata, and a page of retained messages, can have 2 MiB.
