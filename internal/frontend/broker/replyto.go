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
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/net/inquiry"
)

// Direct reply-to. A channel that consumes from the name ReplyTo gets an address,
// which names its node, and that is put in the reply-to of its requests. A publish
// to the address goes straight to that node and into the client's socket. No queue,
// disk or metadata is involved, so as in RabbitMQ a reply arrives at most once.
const (
	// replyPatience is how long a requester's node has to answer.
	replyPatience = 5 * time.Second
	// joinPatience is how long news of a node that has just joined may take.
	joinPatience = time.Second
)

// replies is a node's part in direct reply-to.
type replies struct {
	desk   *inquiry.Desk[reply, publisher.Fate]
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

func (ch *Channel) consumeReplies(c Consume, done answer[string]) {
	switch {
	case !c.NoAck:
		done.refuse(amqp.Errorf(amqp.PreconditionFailed, "reply consumer cannot acknowledge").AsMistake())
	case ch.replyBox != nil:
		done.refuse(amqp.Errorf(amqp.PreconditionFailed, "reply consumer already set").AsMistake())
	case ch.closed.begun:
		done.refuse(errClosed)
	default:
		address := ch.b.randomName(fmt.Sprintf("%s%x.", publisher.ReplyPrefix, uint64(ch.b.opts.Node)))
		ch.replyBox = &replyBox{ch: ch, address: address, tag: c.Tag, memory: ch.b.replies.unread.Holder(ch.conn.vhost)}
		ch.b.replies.boxes[address], ch.acceptor.replyAddress = ch.replyBox, address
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
		ch.replyBox, ch.acceptor.replyAddress = nil, ""
	}
}

func (box *replyBox) passed(throughTag uint64) {
	for ; len(box.unread) > 0 && box.unread[0].tag <= throughTag; box.unread = box.unread[1:] {
		box.memory.Give(box.unread[0].bytes)
	}
}

// receive takes a reply from any node, this one included.
func (rs *replies) receive(r reply, answer func(publisher.Fate)) {
	box, size := rs.boxes[r.Address], uplink.LegBytes+int64(len(r.Message))
	switch {
	case box == nil || box.ch.conn.vhost != r.VHost || box.ch.err != nil:
		answer(publisher.Unroutable)
	case len(r.Message) == 0:
		answer(publisher.Saved)
	default:
		answer(box.deliver(r.Message, size))
	}
}

func (box *replyBox) deliver(m amqp.Message, costBytes int64) publisher.Fate {
	paid := box.memory.Held() < publisher.ReplyBytesMax && box.memory.Take(costBytes)
	if !paid {
		box.ch.b.opts.Health.Refused(health.ReplyMemory, "a direct reply was nacked, because its requester does not read")
		return publisher.Unsaved
	}
	tag := box.ch.ledger.skip()
	box.unread = append(box.unread, unreadReply{tag, costBytes})
	out := Delivery{Tag: tag, ConsumerTag: box.tag, Message: form.WithoutTrail(m)}
	box.ch.counts.delivered(&out)
	box.ch.sink.Deliver(out)
	return publisher.Saved
}

// sendReply calls done once, perhaps before it returns. A requester on a node that is down
// or removed has gone. To nack its reply would have a responder retry that request for ever.
func (b *Broker) sendReply(vhost, address string, m amqp.Message, done func(publisher.Fate)) {
	text, _, _ := strings.Cut(strings.TrimPrefix(address, publisher.ReplyPrefix), ".")
	id, _ := strconv.ParseUint(text, 16, 64)
	unanswered := func() {
		if node, known := b.node.Metadata.Cluster().Node(ident.Node(id)); known && !node.Down {
			done(publisher.Unsaved)
		} else {
			done(publisher.Unroutable)
		}
	}
	switch node, known := b.node.Metadata.Cluster().Node(ident.Node(id)); {
	case id == 0, node.Down && node.ID != b.opts.Node:
		done(publisher.Unroutable)
	case !known:
		b.node.Loop.After(joinPatience, unanswered)
	default:
		b.replies.desk.Ask(node.ID, reply{VHost: vhost, Address: address, Message: m}, replyPatience, func(f publisher.Fate, answered bool) {
			if answered {
				done(f)
			} else {
				unanswered()
			}
		})
	}
}

// addressReply returns the request m, asking for replies at its channel's address.
func addressReply(m amqp.Message, address string) (amqp.Message, *amqp.Error) {
	if address == "" {
		return nil, amqp.Errorf(amqp.PreconditionFailed, "fast reply consumer does not exist").AsMistake()
	}
	p, err := m.Properties()
	if err != nil {
		return nil, amqp.Errorf(amqp.PreconditionFailed, "invalid message: %v", err).AsMistake()
	}
	p.ReplyTo = address
	return m.WithHeader(p.Encode()), nil
}

// declareReplyTo answers the declares by which a client asks whether direct
// reply-to is there, and a responder whether its requester still is.
func (t *topology) declareReplyTo(name string, done answer[QueueInfo]) {
	if name == publisher.ReplyTo {
		done(QueueInfo{Name: name, Consumers: 1}, nil)
		return
	}
	t.b.sendReply(t.conn.vhost, name, nil, func(f publisher.Fate) {
		if f != publisher.Saved {
			done.refuse(notFound(aQueue, name, t.conn.vhost))
			return
		}
		done(QueueInfo{Name: name, Consumers: 1}, nil)
	})
}
