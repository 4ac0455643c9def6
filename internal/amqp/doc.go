// Package amqp encodes and decodes AMQP 0-9-1 as RabbitMQ speaks it. It knows
// nothing of sockets or of what the methods mean.
//
// After an eight-byte greeting, both sides send frames:
//
//	type:1  channel:2  size:4  payload:size  0xCE
//
// A method frame holds one [Method]. A method that carries a message is followed,
// on its channel, by a header frame (the body's size and the [Properties]) and
// by body frames. A [Message] holds all of that in one allocation, with the
// properties as they came, so that consumers get them byte for byte.
//
// Publishing, delivering and acknowledging have functions of their own that do
// not allocate. Every other method is a struct.
//
// No input makes a decoder panic, recurse without bound, or allocate more than
// a small multiple of the input's size.
package amqp
