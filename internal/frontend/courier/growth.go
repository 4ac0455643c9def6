package courier

import (
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/quota"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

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
	_, limited := c.room.StorageLimit()
	return limited
}

// needsRoom reports whether a letter must wait if its vhost lacks room. A result was let in by its gateway.
func (c *courier) needsRoom(m *deadletter.Message, targets int) bool {
	_, limited := c.room.StorageLimit()
	return limited && growthOf(m, targets) > 0 && !onlyMoves(m, targets) && m.Address == nil && m.Quarantine != stranded
}

// claimRoom reports whether a letter does not fit now, behind others of its round that add aheadBytes.
// If a grant could change that, it leaves the claim for it in s.claim.
func (s *routeBatch) claimRoom(i int, targets []deadletter.Target, aheadBytes int64) (lacksRoom bool) {
	m := &s.messages[i]
	if !s.needsRoom(m, len(targets)) {
		return false
	}
	var isGranted bool
	isGranted, s.claim = s.room.ClaimFor(m, aheadBytes, growthOf(m, len(targets)), len(s.messages)-i)
	return !isGranted
}

// furthest stands for a letter that may take its vhost to three times the limit.
var furthest = deadletter.Message{Deaths: quota.LaterDeathParts + 1}

// Readmit lets a parcel go as far as any letter, since its targets may have it already, and its source frees it only after their answer.
func (c *courier) Readmit(letters []deadletter.Resend, done func(count int)) {
	claimsUntil := c.b.Loop.Now() + quota.GrantWaitMax
	var try func(isAnswered bool)
	try = func(isAnswered bool) {
		count, claim := c.readmitted(letters)
		if count > 0 || claim.NeededBytes == 0 || !isAnswered || c.b.Loop.Now() >= claimsUntil {
			done(count)
			return
		}
		c.room.Await(claim, try)
	}
	try(true)
}

// readmitted counts the first letters that have a grant, and returns the claim for the next.
func (c *courier) readmitted(letters []deadletter.Resend) (count int, _ meta.RoomClaim) {
	limit, _ := c.room.StorageLimit()
	var aheadBytes int64
	for i, l := range letters {
		if l.Copies == 0 || !c.needsRoom(l.Message, l.Targets) {
			continue
		}
		// Publishers may keep the vhost at its limit, so a letter that needed more than the rest could wait for ever.
		growth := min(growthOf(l.Message, l.Targets)*int64(l.Copies)/int64(l.Targets), limit)
		if isGranted, claim := c.room.ClaimFor(&furthest, aheadBytes, max(growth, 1), len(letters)-i); !isGranted {
			return i, claim
		}
		aheadBytes += growth
	}
	return len(letters), meta.RoomClaim{}
}

// awaitsGrant reports whether the routeBatch is to wait for its claim. Letters that have their routes wait only for a prompt answer.
func (s *routeBatch) awaitsGrant(routed int) bool {
	switch {
	case s.claim.NeededBytes == 0:
		return false
	case routed > 0:
		return s.claimsUntil == 0 && !s.room.WasRefused()
	}
	return s.claimsUntil == 0 || s.b.Loop.Now() < s.claimsUntil
}

// couldNeverFit reports whether a letter's copies might wait for ever, since publishers may keep the vhost at its limit.
func (c *courier) couldNeverFit(m *deadletter.Message, targets int) bool {
	limit, limited := c.room.StorageLimit()
	growth := growthOf(m, targets)
	return limited && targets > 1 && growth > limit && !c.room.HasRoom(m, growth)
}
