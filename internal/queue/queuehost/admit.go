package queuehost

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Disks keeps account of the room on the disks of a queue's copies.
type Disks interface {
	// Refusal says, in words for clients, why so many bytes of new messages must
	// wait. It is empty if they need not.
	Refusal(g ident.Group, config member.Config, bytes int64) string
	// Charge counts the bytes of messages that are about to be proposed.
	Charge(g ident.Group, config member.Config, bytes int64)
}

// admit turns a batch's messages into Defer commands if the queue's disks have no
// room for them. The other commands stay, so acks and purges still go through.
// See hold.go in package session for the gateway's half.
func (l *leader) admit(k *link, b *batch) {
	k.deferring = k.deferring && !b.resumes
	if b.messageBytes == 0 {
		return
	}
	// Once one message is deferred the queue refuses the rest, so their bodies need not be logged.
	if !k.deferring && l.refusal(b.messageBytes) != "" {
		k.deferring, k.deferredBytes = true, b.messageBytes
	}
	if k.deferring {
		b.commands = deferMessages(b.commands)
	} else if disks := l.host.options.Disks; disks != nil {
		disks.Charge(l.id, l.group.Config(), b.messageBytes)
	}
}

func (l *leader) refusal(bytes int64) string {
	if l.host.options.Disks == nil {
		return ""
	}
	return l.host.options.Disks.Refusal(l.id, l.group.Config(), bytes)
}

func deferMessages(commands []byte) (rewritten []byte) {
	var c queue.Command
	for r := wire.NewReader(commands); r.Len() > 0; {
		c.Read(r)
		if c.Verb.AddsMessage() {
			c = queue.Command{Verb: queue.Defer}
		}
		rewritten = c.Append(rewritten)
	}
	return rewritten
}
