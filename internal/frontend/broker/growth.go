package broker

import (
	"bytes"
	"math"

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

// needsRoom reports whether a letter must wait if its vhost lacks room. A result was let in by its gateway.
func (c *courier) needsRoom(m *deadletter.Message, targets int) bool {
	_, limited := c.storageLimit()
	return limited && growthOf(m, targets) > 0 && !onlyMoves(m, targets) && m.Address == nil && m.Quarantine != stranded
}

// mustWaitForRoom reports whether a letter does not fit now, behind others of its round that add aheadBytes.
// If a grant could change that, it leaves the claim for it in s.claim.
func (s *survey) mustWaitForRoom(i int, targets []deadletter.Target, aheadBytes int64) bool {
	m := &s.messages[i]
	if !s.needsRoom(m, len(targets)) {
		return false
	}
	var isGranted bool
	isGranted, s.claim = s.claimFor(m, aheadBytes, growthOf(m, len(targets)), len(s.messages)-i)
	return !isGranted
}

// claimFor returns the claim for the first of some letters, unless the node has a grant for it or the vhost has no room.
func (c *courier) claimFor(m *deadletter.Message, aheadBytes, growthBytes int64, letters int) (isGranted bool, _ meta.RoomClaim) {
	g := c.b.grantIn(c.vhost)
	stored := c.tenant().others.Stored
	if c.b.loop.Now() < g.until {
		stored = g.Stored
	}
	switch room := c.roomFor(m, stored); {
	case g.covers(room, aheadBytes, growthBytes):
		return true, meta.RoomClaim{}
	case growthBytes <= room.FreeBytes(growthBytes):
		return false, meta.RoomClaim{NeededBytes: growthBytes, WantedBytes: aheadBytes + growthBytes*int64(letters), EndBytes: room.EndBytes}
	}
	return false, meta.RoomClaim{}
}

// furthest stands for a letter that may take its vhost to three times the limit.
var furthest = deadletter.Message{Deaths: laterDeathParts + 1}

// Readmit lets a parcel go as far as any letter, since its targets may have it already, and its source frees it only after their answer.
func (c *courier) Readmit(letters []deadletter.Resend, done func(count int)) {
	claimsUntil := c.b.loop.Now() + grantWaitMax
	var try func(isAnswered bool)
	try = func(isAnswered bool) {
		count, claim := c.readmitted(letters)
		if count > 0 || claim.NeededBytes == 0 || !isAnswered || c.b.loop.Now() >= claimsUntil {
			done(count)
			return
		}
		c.b.grantIn(c.vhost).await(claim, try)
	}
	try(true)
}

// readmitted counts the first letters that have a grant, and returns the claim for the next.
func (c *courier) readmitted(letters []deadletter.Resend) (count int, _ meta.RoomClaim) {
	limit, _ := c.storageLimit()
	var aheadBytes int64
	for i, l := range letters {
		if l.Copies == 0 || !c.needsRoom(l.Message, l.Targets) {
			continue
		}
		// Publishers may keep the vhost at its limit, so a letter that needed more than the rest could wait for ever.
		growth := min(growthOf(l.Message, l.Targets)*int64(l.Copies)/int64(l.Targets), limit)
		if isGranted, claim := c.claimFor(&furthest, aheadBytes, max(growth, 1), len(letters)-i); !isGranted {
			return i, claim
		}
		aheadBytes += growth
	}
	return len(letters), meta.RoomClaim{}
}

// awaitsGrant reports whether the survey is to wait for its claim. Letters that have their routes wait only for a prompt answer.
func (s *survey) awaitsGrant(routed int) bool {
	switch {
	case s.claim.NeededBytes == 0:
		return false
	case routed > 0:
		return s.claimsUntil == 0 && !s.b.grantIn(s.vhost).wasRefused
	}
	return s.claimsUntil == 0 || s.b.loop.Now() < s.claimsUntil
}

// roomFor says how far a letter may take its vhost. The allowance is for messages that have further to go,
// so it cannot be used while the vhost's limit is taken by those that have arrived, which only consumers can free.
func (c *courier) roomFor(m *deadletter.Message, stored meta.Stored) meta.LetterRoom {
	limit, _ := c.storageLimit()
	limit = min(limit, math.MaxInt64/8)
	end := letterRoomFactor*limit + c.furtherBytes(m, limit)
	end = max(end, min(end+letterRoomFactor*allowanceBytes(limit), limit+stored.MortalBytes))
	return meta.LetterRoom{EndBytes: end, LimitBytes: limit, StoredBytes: stored.Bytes}
}

// hasRoom reports whether letters up to m may add so many bytes, if no other node's do.
func (c *courier) hasRoom(m *deadletter.Message, bytes int64) bool {
	room := c.roomFor(m, c.tenant().others.Stored)
	return room.StoredBytes+c.b.grants[c.vhost].spentBytes()+bytes <= room.EndBytes
}

// couldNeverFit reports whether a letter's copies might wait for ever, since publishers may keep the vhost at its limit.
func (c *courier) couldNeverFit(m *deadletter.Message, targets int) bool {
	limit, limited := c.storageLimit()
	growth := growthOf(m, targets)
	return limited && targets > 1 && growth > limit && !c.hasRoom(m, growth)
}

// noteGrowth changes what this node's letters are about to add to the vhost, and adds to what they have lately added.
func (c *courier) noteGrowth(sendingBytes, savedBytes int64) {
	if sendingBytes != 0 {
		c.b.grantIn(c.vhost).sendingBytes += sendingBytes
	}
	if savedBytes != 0 {
		c.b.grantIn(c.vhost).noteSaved(savedBytes)
	}
}
