package publisher

import "strings"

// ReplyTo is the name by which a client asks for direct replies. Each requester's address begins with ReplyPrefix.
const (
	ReplyTo     = "amq.rabbitmq.reply-to"
	ReplyPrefix = ReplyTo + "."
)

const (
	// ReplyBytesMax bounds the replies that one client has yet to read. Further ones are nacked.
	ReplyBytesMax = 64 << 20
	// ReplyAddressesMax bounds the reply addresses that one message names, since each is sent a copy at once, even if nobody is there.
	ReplyAddressesMax = 8
)

// IsReplyAddress reports whether a queue's name stands for a requester that uses direct reply-to.
func IsReplyAddress(name string) bool { return strings.HasPrefix(name, ReplyPrefix) }

// CountReplyAddresses counts those.
func CountReplyAddresses(keys []string) (count int) {
	for _, key := range keys {
		if IsReplyAddress(key) {
			count++
		}
	}
	return count
}

// sendReply makes a reply address one of p's destinations. Each is sent a copy at once,
// so a message that names many fails when its copies have taken half of ReplyBytesMax.
// Without confirms, a reply that its requester does not take counts as one for a requester that has gone.
// Otherwise any requester could close its responder's channel, again and again.
func (pb *Publisher) sendReply(p *flight, address string) {
	size := int64(len(p.Payload))
	if int64(p.legs-1)*size >= ReplyBytesMax/2 { // One leg is dispatch's own.
		p.failed = true
		return
	}
	p.legs++
	p.replyLegs++
	pb.router.Brake.Memory.Force(size)
	pb.client.SendReply(address, p.Payload, func(f Fate) {
		pb.router.Brake.Memory.Give(size)
		p.replyLegs--
		p.saved, p.failed = p.saved || f == Saved, p.failed || f == Unsaved && !p.Unconfirmed
		pb.legEnded(p)
		pb.client.Progressed()
	})
}
