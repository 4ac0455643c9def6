package broker

import (
	"slices"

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

func laterDeathBytes(m *deadletter.Message, limitBytes int64) int64 {
	return int64(min(max(m.Deaths-1, 0), laterDeathParts)) * (limitBytes / laterDeathParts)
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

// Letters that wait cannot be consumed. If they counted in full against each other, a backlog whose records outgrow the limit
// would stop for good. So a letter that does not multiply is judged by what consumers can free, and the rest is a loan from the disk.
// A client chooses how many records there are, and how large, so the loan is bounded by the limit too.
const (
	// The letters that wait still count for up to this part of the limit.
	waitingShare = 2
	// A vhost may borrow this part of what the node's disk has free.
	loanShare = 4
	// It may borrow its limit once more. The records of jobs that clients reject are many times a small
	// limit, so for those it may borrow retryLoanFactor times that, up to retryLoanBytesMax.
	retryLoanFactor   = 8
	retryLoanBytesMax = 256 << 20
	// Letters count as waiting only after so many censusPeriods. Those of a chain get room by themselves.
	waitingPeriods = 10
)

func (b *Broker) loanBytesMax(limitBytes int64, isForRetries bool) int64 {
	if b.opts.FreeDiskBytes == nil {
		return 0
	}
	bytes := limitBytes
	if isForRetries {
		bytes = max(bytes, retryLoanFactor*min(limitBytes, retryLoanBytesMax/retryLoanFactor))
	}
	return min(bytes, b.opts.FreeDiskBytes()/loanShare)
}

// loanBytes is how much of what the vhost stores does not count against a letter with these targets.
func (s *survey) loanBytes(m *deadletter.Message, targets []deadletter.Target) int64 {
	t := s.tenant()
	bytes := min(slices.Min(t.letterBytes[:])-t.limitBytes/waitingShare, s.b.loanBytesMax(t.limitBytes, m.WasGivenUp))
	switch {
	case bytes <= 0 || m.FreedBytes == 0:
		return 0
	case t.others.Stored.Consumers == 0 && !m.WasGivenUp: // Nobody would repay it.
		return 0
	case len(targets) <= 1:
		return bytes
	case s.countExpiring(targets) > 1:
		return 0
	}
	return max(bytes-laterDeathBytes(m, t.limitBytes), 0) // Copies get the loan or the room of later deaths, and not both.
}

// countExpiring counts the targets that pass a letter on again by themselves.
func (s *survey) countExpiring(targets []deadletter.Target) (count int) {
	for _, t := range targets {
		if q := s.record(t.Name); q == nil || q.Settings.DeadLetter && q.Settings.MessageTTLMillis.Set {
			count++
		}
	}
	return count
}

// mustWaitForRoom reports whether a letter does not fit now, behind others of its round that add aheadBytes.
func (s *survey) mustWaitForRoom(m *deadletter.Message, targets []deadletter.Target, aheadBytes int64) bool {
	limit, limited := s.storageLimit()
	growth := growthOf(m, len(targets))
	if !limited || growth == 0 || onlyMoves(m, len(targets)) || m.Address != nil { // A result was let in by its gateway.
		return false
	}
	if !s.tenant().counted {
		s.b.tenants.census()
		return true
	}
	// Other nodes may be filling the same room, so this one adds no more than the limit until it has heard of that.
	unreportedBytes := s.tenant().letters.total() + aheadBytes
	return unreportedBytes > 0 && unreportedBytes+growth > limit || !s.hasRoom(m, aheadBytes+growth, s.loanBytes(m, targets))
}

// hasRoom reports whether letters up to m may add so many bytes. The allowance is for messages that have further to go,
// so it cannot be used while the vhost's limit is taken by those that have arrived, which only consumers can free.
func (c *courier) hasRoom(m *deadletter.Message, bytes, loanBytes int64) bool {
	limit, _ := c.storageLimit()
	t := c.tenant()
	total := t.others.Stored.Bytes + t.letters.total() + bytes
	if mayHaveArrived := total - t.others.Stored.MortalBytes; mayHaveArrived <= limit {
		total -= letterRoomFactor * allowanceBytes(limit)
	}
	return (total-loanBytes-laterDeathBytes(m, limit))/letterRoomFactor <= limit
}

// couldNeverFit reports whether a letter's copies might wait for ever, since publishers may keep the vhost at its limit.
func (c *courier) couldNeverFit(m *deadletter.Message, targets int) bool {
	limit, limited := c.storageLimit()
	growth := growthOf(m, targets)
	return limited && targets > 1 && growth > limit && !c.hasRoom(m, growth, 0)
}

// noteGrowth changes what this node's letters are about to add to the vhost, and adds to what they have lately added.
func (c *courier) noteGrowth(sendingBytes, savedBytes int64) {
	if sendingBytes != 0 || savedBytes != 0 {
		letters := &c.tenant().letters
		letters.sendingBytes += sendingBytes
		letters.recentBytes[0] += savedBytes
	}
}
