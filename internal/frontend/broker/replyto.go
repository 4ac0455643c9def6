package broker

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/inquiry"
)

// Direct reply-to. A channel that consumes from the name replyTo gets an address,
// which names its node, and that is put in the reply-to of its requests. A publish
// to the address goes straight to that node and into the client's socket. No queue,
// disk or metadata is involved, so as in RabbitMQ a reply arrives at most once.
const (
	replyTo     = "amq.rabbitmq.reply-to"
	replyPrefix = replyTo + "."
)

const (
	// replyPatience is how long a requester's node has to answer.
	replyPatience = 5 * time.Second
	// joinPatience is how long news of a node that has just joined may take.
	joinPatience = time.Second
	// replyBytesMax bounds the replies that one client has yet to read. Further ones are nacked.
	replyBytesMax = 64 << 20
	// replyAddressesMax bounds the reply addresses that one message names, since each is sent a copy at once, even if nobody is there.
	replyAddressesMax = 8
)

// replies is a node's part in direct reply-to.
type replies struct {
	desk   *inquiry.Desk[reply, fate]
	boxes  map[string]*replyBox // by address
	unread *fair.Account        // replies that clients have yet to read
}

// reply is a message for an address. Without one, it asks whether the address is in use.
type reply struct {
	_              struct{} `cbor:",toarray"`
	VHost, Address string
	Message        []byte
}

// replyBox is a channel's consumer of replies.
type replyBox struct {
	ch           *Channel
	address, tag string
	// unread are the replies that have yet to be written to the socket, oldest first.
	unread []unreadReply
	memory fair.Holder
}

type unreadReply struct {
	tag   uint64
	bytes int64
}

func isReplyAddress(name string) bool { return strings.HasPrefix(name, replyPrefix) }

func countReplyAddresses(keys []string) (count int) {
	for _, key := range keys {
		if isReplyAddress(key) {
			count++
		}
	}
	return count
}

// isOnlyReply reports whether a letter goes to reply addresses alone, and so is not stored.
func (l *letter) isOnlyReply() bool {
	exchange, key, _, _ := l.message.Parts()
	if len(exchange) > 0 || !isReplyAddress(view(key)) {
		return false
	}
	moreKeys := l.moreKeys()
	return countReplyAddresses(moreKeys) == len(moreKeys)
}

func (ch *Channel) consumeReplies(c Consume, done answer[string]) {
	switch {
	case !c.NoAck:
		done.refuse(amqp.Errorf(amqp.PreconditionFailed, "reply consumer cannot acknowledge").AsMistake())
	case ch.replyBox != nil:
		done.refuse(amqp.Errorf(amqp.PreconditionFailed, "reply consumer already set").AsMistake())
	case ch.closed.begun:
		done.refuse(errClosed)
	default:
		address := ch.b.randomName(fmt.Sprintf("%s%x.", replyPrefix, uint64(ch.b.opts.Node)))
		ch.replyBox = &replyBox{ch: ch, address: address, tag: c.Tag, memory: ch.b.replies.unread.Holder(ch.conn.vhost)}
		ch.b.replies.boxes[address] = ch.replyBox
		done(c.Tag, nil)
	}
}

func (ch *Channel) consumesReplies(tag string) bool {
	return ch.replyBox != nil && ch.replyBox.tag == tag
}

func (ch *Channel) dropReplyBox() {
	if box := ch.replyBox; box != nil {
		box.passed(ch.ledger.lastTag)
		delete(ch.b.replies.boxes, box.address)
		ch.replyBox = nil
	}
}

func (box *replyBox) passed(throughTag uint64) {
	for ; len(box.unread) > 0 && box.unread[0].tag <= throughTag; box.unread = box.unread[1:] {
		box.memory.Give(box.unread[0].bytes)
	}
}

// receive takes a reply from any node, this one included.
func (rs *replies) receive(r reply, answer func(fate)) {
	box, size := rs.boxes[r.Address], legBytes+int64(len(r.Message))
	switch {
	case box == nil || box.ch.conn.vhost != r.VHost || box.ch.err != nil:
		answer(unroutable)
	case len(r.Message) == 0:
		answer(saved)
	default:
		answer(box.deliver(r.Message, size))
	}
}

func (box *replyBox) deliver(m amqp.Message, costBytes int64) fate {
	paid := box.memory.Held() < replyBytesMax && box.memory.Take(costBytes)
	if !paid {
		box.ch.b.opts.Health.Refused(health.ReplyMemory, "a direct reply was nacked, because its requester does not read")
		return unsaved
	}
	tag := box.ch.ledger.skip()
	box.unread = append(box.unread, unreadReply{tag, costBytes})
	box.ch.sink.Deliver(Delivery{Tag: tag, ConsumerTag: box.tag, Message: withoutTrail(m)})
	return saved
}

// sendReply calls done once, perhaps before it returns. A requester on a node that is down
// or removed has gone. To nack its reply would have a responder retry that request for ever.
func (b *Broker) sendReply(vhost, address string, m amqp.Message, done func(fate)) {
	text, _, _ := strings.Cut(strings.TrimPrefix(address, replyPrefix), ".")
	id, _ := strconv.ParseUint(text, 16, 64)
	unanswered := func() {
		if node, known := b.metadata.Cluster().Node(ident.Node(id)); known && !node.Down {
			done(unsaved)
		} else {
			done(unroutable)
		}
	}
	switch node, known := b.metadata.Cluster().Node(ident.Node(id)); {
	case id == 0, node.Down && node.ID != b.opts.Node:
		done(unroutable)
	case !known:
		b.loop.After(joinPatience, unanswered)
	default:
		b.replies.desk.Ask(node.ID, reply{VHost: vhost, Address: address, Message: m}, replyPatience, func(f fate, answered bool) {
			if answered {
				done(f)
			} else {
				unanswered()
			}
		})
	}
}

// sendReply makes a reply address one of p's destinations. Each is sent a copy at once,
// so a message that names many fails when its copies have taken half of replyBytesMax.
// Without confirms, a reply that its requester does not take counts as one for a requester that has gone.
// Otherwise any requester could close its responder's channel, again and again.
func (pb *publisher) sendReply(p *publish, address string) {
	size := int64(len(p.message))
	if int64(p.legs-1)*size >= replyBytesMax/2 { // One leg is dispatch's own.
		p.failed = true
		return
	}
	p.legs++
	p.replyLegs++
	pb.brake.memory.Force(size)
	pb.b.sendReply(pb.vhost, address, p.message, func(f fate) {
		pb.brake.memory.Give(size)
		p.replyLegs--
		p.saved, p.failed = p.saved || f == saved, p.failed || f == unsaved && !p.unconfirmed
		pb.legEnded(p)
		pb.client.progressed()
	})
}

// addressReply returns the request m, asking for replies at this channel's address.
func (ch *Channel) addressReply(m amqp.Message) (amqp.Message, *amqp.Error) {
	if ch.replyBox == nil {
		return nil, amqp.Errorf(amqp.PreconditionFailed, "fast reply consumer does not exist").AsMistake()
	}
	p, err := m.Properties()
	if err != nil {
		return nil, amqp.Errorf(amqp.PreconditionFailed, "invalid message: %v", err).AsMistake()
	}
	p.ReplyTo = ch.replyBox.address
	return m.WithHeader(p.Encode()), nil
}

// declareReplyTo answers the declares by which a client asks whether direct
// reply-to is there, and a responder whether its requester still is.
func (ch *Channel) declareReplyTo(name string, done answer[QueueInfo]) {
	if name == replyTo {
		done(QueueInfo{Name: name, Consumers: 1}, nil)
		return
	}
	ch.b.sendReply(ch.conn.vhost, name, nil, func(f fate) {
		if f != saved {
			done.refuse(notFound(aQueue, name, ch.conn.vhost))
			return
		}
		done(QueueInfo{Name: name, Consumers: 1}, nil)
	})
}
