package queuehost

import (
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
)

// admit turns a batch's messages into Defer commands if the queue's disks have no
// room for them. The other commands stay, so acks and purges still go through.
// See hold.go in package session for the gateway's half.
func (l *leader) admit(k *link, b *batch) {
	k.deferring = k.deferring && !b.resumes
	if b.messageBytes == 0 {
		return
	}
	// Once one message is deferred the queue refuses the rest, so their bodies need not be logged.
	if !k.deferring {
		refusal := l.charge(b.messageBytes)
		k.deferring = refusal != ""
	}
	if k.deferring {
		b.commands = deferMessages(b.commands)
	}
}

// charge asks Options.Admit for so many bytes.
func (l *leader) charge(bytes int64) (refusal string) {
	if l.host.options.Admit == nil {
		return ""
	}
	return l.host.options.Admit(l.id, l.group.Config(), bytes)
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
