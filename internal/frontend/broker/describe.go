package broker

import (
	"github.com/drover-mq/drover/internal/base/traffic"
)

// ChannelState describes a channel for people.
type ChannelState struct {
	Prefetch, GlobalPrefetch int
	// Unacked counts its consumers' deliveries, and Unconfirmed its publishes.
	Unacked, Unconfirmed int
	Consumers            []ConsumerState
	// Traffic is nil before its first message.
	Traffic *traffic.Figures `cbor:",omitempty"`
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
	s.Traffic = ch.Traffic().IfUsed()
	for con := range ch.consumers.list.All {
		o := con.session.Options()
		s.Consumers = append(s.Consumers, ConsumerState{con.tag, con.queue.Name, con.noAck, o.Exclusive, con.prefetch, o.Priority, con.session.Unsettled()})
	}
	return s
}
