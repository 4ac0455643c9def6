package broker

import (
	"bytes"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// Dead letters add to what a vhost stores, although nobody publishes: each gains a record of its death, and may be
// copied to many queues. So they wait before they would take the vhost past twice its max-stored-bytes. They count
// where they wait, and nobody can consume them there. If they stopped at the limit itself, those that had filled it would stay for ever.
const letterRoomFactor = 2

// First deaths can take all of that room, and leave none for the next step of the same messages. So each further record of
// a death lets a letter go one part of the limit further. No step can then take the room of those that follow it.
// A client can forge records, so no letter gets more than all the parts.
const laterDeathParts = 8

// furtherBytes is at most the limit. In a retry loop, the last job dies for the first time when all others have two records.
// So a letter that a client has given up gets half of the limit at once, and its parts are half as large.
func (c *courier) furtherBytes(m *deadletter.Message, limitBytes int64) int64 {
	bytes := int64(min(max(m.Deaths-1, 0), laterDeathParts)) * (limitBytes / laterDeathParts)
	if m.WasGivenUp {
		return limitBytes/2 + bytes/2
	}
	return bytes
}

// A small message grows many times over, so its publisher is held as if it took meta.MortalBytesMin. That leaves room for its
// deaths. A limit under smallLimitBytes would then admit very few, so the difference is added to it for this purpose alone.
const smallLimitBytes = 1 << 20

func allowanceBytes(limitBytes int64) int64 { return max(smallLimitBytes-limitBytes, 0) }

// reservedForDeaths is the part of a vhost's limit that is kept for the records of deaths. A node
// does not know which of its latest publishes may die, so in a vhost where any may it counts them all.
func (t *tenant) reservedForDeaths() int64 {
	if t.others.Stored.MortalQueues == 0 {
		return 0
	}
	return max(t.others.Stored.ReservedBytes+t.reserved.total()-allowanceBytes(t.limitBytes), 0)
}

func (c *courier) storageLimit() (bytes int64, limited bool) {
	return c.b.access.Limit(meta.Tenant{VHost: c.vhost}, meta.MaxStoredBytes)
}

func (c *courier) tenant() *tenant { return c.b.tenants.get(meta.Tenant{VHost: c.vhost}) }

// growthOf is how much more the vhost stores once a letter has reached so many queues.
func growthOf(m *deadletter.Message, targets int) int64 {
	return max(int64(m.Bytes())*int64(targets)-int64(m.FreedBytes), 0)
}

// onlyMoves reports whether a letter leaves its source for one queue, and either is mostly body or has the record of this death already.
// However often such letters die, they at most double.
func onlyMoves(m *deadletter.Message, targets int) bool {
	return targets <= 1 && m.FreedBytes > 0 && (m.Bytes() <= 2*m.BodyBytes || m.DiesAgain && m.Bytes() <= 2*m.FreedBytes)
}

// packsLetters is true under a limit. Letters leave in order, so a whole backlog must be stored with its records before any of it
// has gone round a retry loop twice. Unpacked, those of small messages are many times the limit.
func (c *courier) packsLetters() bool {
	_, limited := c.storageLimit()
	return limited
}

const (
	// Packing would save a larger message at most an eighth, and would copy its body.
	repackedBytesMax = 32 << 10
	packSteps        = 500
)

// packs reports whether a publish is to be stored packed, as a letter is. Otherwise a letter would grow many times over
// when it is moved back, or published again. Its records are in x-death, or over AMQP 1.0 in x-opt-deaths.
func (c *Conn) packs(m amqp.Message) bool {
	return c.vhostTenant.bounded && len(m) <= repackedBytesMax && bytes.Contains(m.Header(), []byte("-death"))
}

// mustWaitForRoom reports whether a letter does not fit now, behind others of its round that add aheadBytes.
func (s *survey) mustWaitForRoom(m *deadletter.Message, targets []deadletter.Target, aheadBytes int64) bool {
	limit, limited := s.storageLimit()
	growth := growthOf(m, len(targets))
	if !limited || growth == 0 || onlyMoves(m, len(targets)) || m.Address != nil || m.Quarantine == stranded { // A result was let in by its gateway.
		return false
	}
	if !s.tenant().counted {
		s.b.tenants.census()
		return true
	}
	// Other nodes may be filling the same room, so this one adds no more than the limit until it has heard of that.
	unreportedBytes := s.tenant().letters.total() + aheadBytes
	return unreportedBytes > 0 && unreportedBytes+growth > limit || !s.hasRoom(m, aheadBytes+growth)
}

// hasRoom reports whether letters up to m may add so many bytes. The allowance is for messages that have further to go,
// so it cannot be used while the vhost's limit is taken by those that have arrived, which only consumers can free.
func (c *courier) hasRoom(m *deadletter.Message, bytes int64) bool {
	limit, _ := c.storageLimit()
	t := c.tenant()
	total := t.others.Stored.Bytes + t.letters.total() + bytes
	if mayHaveArrived := total - t.others.Stored.MortalBytes; mayHaveArrived <= limit {
		total -= letterRoomFactor * allowanceBytes(limit)
	}
	return (total-c.furtherBytes(m, limit))/letterRoomFactor <= limit
}

// couldNeverFit reports whether a letter's copies might wait for ever, since publishers may keep the vhost at its limit.
func (c *courier) couldNeverFit(m *deadletter.Message, targets int) bool {
	limit, limited := c.storageLimit()
	growth := growthOf(m, targets)
	return limited && targets > 1 && growth > limit && !c.hasRoom(m, growth)
}

// noteGrowth changes what this node's letters are about to add to the vhost, and adds to what they have lately added.
func (c *courier) noteGrowth(sendingBytes, savedBytes int64) {
	if sendingBytes != 0 || savedBytes != 0 {
		letters := &c.tenant().letters
		letters.sendingBytes += sendingBytes
		letters.recentBytes[0] += savedBytes
	}
}
