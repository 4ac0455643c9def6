package queuehost

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Disks keeps account of the room on the disks of a queue's copies.
type Disks interface {
	// Refusal says, in words for clients, why a new message of some size must wait, if
	// others that are not charged yet go ahead of it. It is empty if it need not.
	// With pastAlarm, the message may use the room that a disk's alarm keeps back.
	Refusal(g ident.Group, config member.Config, aheadBytes, bytes int64, pastAlarm bool) string
	// Charge counts the bytes of messages that are about to be proposed.
	Charge(g ident.Group, config member.Config, bytes int64)
	// Alarmed reports whether the disk of some live copy has its alarm on.
	Alarmed(config member.Config) bool
	// VHost returns a queue's vhost, and whether the cluster has others.
	VHost(g ident.Group) (name string, hasOthers bool)
}

// admit turns a batch's messages into Defer commands, from the first for which the queue's disks, or
// its lines in memory, have no room. The other commands stay, so acks and purges still go through.
// See hold.go in package session for the gateway's half.
func (l *leader) admit(k *link, b *batch) {
	k.deferring = k.deferring && !b.resumes
	if b.messageBytes == 0 {
		return
	}
	if k.deferring || l.refusal(k, queue.Publish, b.messageBytes, 0) != "" {
		l.deferSome(k, b)
	}
	if disks := l.host.options.Disks; disks != nil && b.messageBytes > 0 {
		disks.Charge(l.id, l.group.Config(), b.messageBytes)
	}
}

// roomPause is how often a leader looks for room on behalf of a gateway that waits for it. The gateway
// asks more rarely, since that takes messages, and could miss room that comes and goes for any length of time.
const roomPause = 100 * time.Millisecond

// awaitsRoom reports whether k's gateway was last told that there is none, and is still asking.
func (l *leader) awaitsRoom(k *link) bool { return k.told.noRoom && l.now()-k.heardAt < retryAfter }

// lettersPastAlarmBytes is how much a queue may hold, and still take dead or delayed letters while a disk's alarm is on.
// Those may be what fills the disk, and nobody can consume them where they are. Their source then frees as much.
const lettersPastAlarmBytes = 1 << 20

func (l *leader) refusal(k *link, verb queue.Verb, aheadBytes, bytes int64) string {
	if l.yieldsToAClaim(k) {
		return "a queue is being purged or deleted"
	}
	if l.crowdsMemory() {
		return "low on memory for the priorities or delays of a queue"
	}
	disks, config := l.host.options.Disks, l.group.Config()
	if disks == nil {
		return ""
	}
	// It may share an entry with those that wait already.
	entryShare := bytes + int64(min(l.waitingBytes, entryBytes))
	if verb == queue.Forward {
		// Letters do not borrow. Those of a chain's first hop could take all that is lent, and only its last hop repays.
		pastAlarm := l.state().Stats().Bytes+int64(l.waitingBytes)+aheadBytes < lettersPastAlarmBytes
		return disks.Refusal(l.id, config, aheadBytes, entryShare, pastAlarm)
	}
	refusal := disks.Refusal(l.id, config, aheadBytes, entryShare, false)
	if refusal == "" {
		l.endLoan()
	} else if vhost, hasOthers := disks.VHost(l.id); hasOthers && disks.Alarmed(config) && disks.Refusal(l.id, config, aheadBytes, entryShare, true) == "" {
		return l.borrow(vhost, aheadBytes+bytes)
	}
	return refusal
}

// crowdsMemory reports whether the node's further lines have reached their bound, and this queue has more than an equal share.
// A spill cannot help: each line keeps a head and a tail, and a queue may have hundreds. The other copies hold what this one does.
// An empty queue never waits, since nothing would end that. The catalog counts its lines.
func (l *leader) crowdsMemory() bool {
	all, bound := l.host.further, l.host.options.FurtherBytesMax
	return bound > 0 && all.bytes >= bound && l.furtherBytes >= bound/all.copies && l.state().Stats().Ready > 0
}

func (l *leader) deferSome(k *link, b *batch) {
	var c queue.Command
	r := wire.NewReader(b.commands)
	for b.commands, b.messageBytes = nil, 0; r.Len() > 0; b.commands = c.Append(b.commands) {
		if c.Read(r); !c.Verb.AddsMessage() {
			continue
		}
		if !k.deferring && l.refusal(k, c.Verb, b.messageBytes, messageBytes(&c)) != "" {
			k.deferring, k.deferredVerb, k.deferredBytes = true, c.Verb, messageBytes(&c)
		}
		// Once one message is deferred the queue refuses the rest, so their bodies need not be logged.
		if k.deferring {
			c = queue.Command{Verb: queue.Defer}
		} else {
			b.messageBytes += messageBytes(&c)
		}
	}
}

// messageBytes counts an empty message too.
func messageBytes(c *queue.Command) int64 { return 1 + int64(len(c.Data)) }
