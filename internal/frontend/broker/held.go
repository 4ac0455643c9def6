package broker

// A queue whose disks lack room makes its session hold the publishes for it. A
// channel with such a publish is blocked, and other channels are not.

// Held implements session.Waiter.
func (pb *publisher) Held(reason string) {
	was := pb.heldLegs > 0
	if reason != "" {
		pb.heldLegs++
	} else {
		pb.heldLegs--
	}
	if is := pb.heldLegs > 0; is != was {
		pb.client.held(reason)
	}
}

// Abandoned implements session.Waiter.
func (pb *publisher) Abandoned() bool { return pb.client.abandoned() }

// Held implements session.Waiter.
func (ln *lane) Held(reason string) { ln.pb.Held(reason) }

// Abandoned implements session.Waiter.
func (ln *lane) Abandoned() bool { return ln.pb.Abandoned() }

// held implements client.
func (ch *Channel) held(reason string) {
	if reason != "" {
		ch.b.heldChannels++
		ch.b.heldReason = reason
	} else {
		ch.b.heldChannels--
	}
	ch.sink.Blocked(reason)
}

// abandoned implements client.
func (ch *Channel) abandoned() bool { return ch.closed.ended }

// HeldChannels counts the channels that are blocked for want of disk space, and gives the latest reason.
func (b *Broker) HeldChannels() (count int, reason string) { return b.heldChannels, b.heldReason }
