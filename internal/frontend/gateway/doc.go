// Package gateway is the AMQP server: sockets, logins, the states of connections
// and channels, confirms and back-pressure. What the methods do is package broker's.
//
// A connection has three parts:
//
//	socket ─▶ reader ─ events ─▶ conn, channel ─ outputs ─▶ writer ─▶ socket
//	         goroutine           on the node's loop        goroutine
//
// The loop is the one thing that all of a node's clients share, so it does no
// parsing and little copying. The reader turns all that one read brought into
// events, with each message in the allocation that its queue will store, and posts
// them at once. The loop lists what is to be sent, and wakes the writer once a
// turn. The writer encodes the list into one write. A small list costs less to send
// than the writer does to wake, so the loop tries to write that itself. Buffers and
// lists are pooled: an idle connection keeps only a small read buffer.
//
// # Two protocols
//
// The files whose names start with v1 add AMQP 1.0. It has its own handshake and parser, and
// a session carries out its events. A session is built on a channel, so order, blocking,
// closing and eviction are the same code for both, as are the budget and the writer. A session's
// window counts frames, so the loop itself cuts up a message that may need more than one.
//
// The files whose names start with mqtt add MQTT 3.1.1, on ports of its own. Package device carries out its packets.
//
// # Order
//
// A channel runs one method at a time. While the broker works on one, the
// channel's later events wait in its backlog, and other channels go on. Publishes
// and acknowledgements do not make it wait. While the connection is blocked, a publish
// waits there too, with all that follows it on its channel.
//
// # Back-pressure
//
// A connection pays for each event before it is allocated, until the broker has
// answered it, and for each reply until it has been written. A reader that cannot pay
// stops reading, and TCP stops the client. Package fair decides who waits. Deliveries
// are not charged here, so that a client with a full socket can still acknowledge.
// Package session bounds them instead: queues send more only when told that earlier
// ones have passed to the socket. An unflagged one passes only when the client's TCP
// window has room for it: see awaitWindow.
package gateway
