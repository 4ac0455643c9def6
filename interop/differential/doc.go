// Package differential plays one script on Drover and on RabbitMQ, and finds the first step after which a client
// can tell them apart.
//
// [Generate] makes a script from a seed. [Pair.Play] does each step on both brokers, in a new vhost, and waits until
// both are quiet. It then compares all that they have sent, and each queue's counts. [Pair.Shrink] cuts a script that
// shows a difference down to the steps that matter. [Deliberate] lists the differences that Drover keeps.
//
// A script is text, with a step on each line:
//
//	c0 declare q0 durable {"x-queue-type":"quorum"}
//	c1 publish - q0 m1 mandatory {"priority":3,"headers":{"a":1}}
//	c0 get q0
//	c0 nack 0 requeue
//
// The first word names a channel, which is opened when it is needed. Its letter says whether it has confirms (c),
// transactions (t) or neither (p), and its digit which of two connections it is on. A dash is the empty name.
// step.go lists the verbs.
package differential
