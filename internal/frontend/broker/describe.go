package broker

// ChannelState describes a channel for people.
type ChannelState struct {
	Prefetch, GlobalPrefetch int
	// Unacked counts its consumers' deliveries, and Unconfirmed its publishes.
	Unacked, Unconfirmed int
	Consumers            []ConsumerState
}

// ConsumerState describes a consumer for people.
type ConsumerState struct {
	Tag, Queue                  string
	NoAck, Exclusive            bool
	Prefetch, Priority, Unacked int
}

// Describe returns the channel's state.
func (ch *Channel) Describe() ChannelState {
	s := ChannelState{Prefetch: ch.consumers.prefetch, GlobalPrefetch: ch.limiter.limit, Unacked: ch.ledger.prefetched, Unconfirmed: ch.publisher.Unanswered()}
	for con := range ch.consumers.list.All {
		o := con.session.Options()
		s.Consumers = append(s.Consumers, ConsumerState{con.tag, con.queue.Name, con.noAck, o.Exclusive, con.prefetch, o.Priority, con.session.Unsettled()})
	}
	return s
}
