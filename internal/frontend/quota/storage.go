package quota

import (
	"fmt"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
)

// storage applies a vhost's limit on stored bytes.
//
// The metadata leader's figure is a few seconds old, and one message can be stored a thousand
// times over. So a node adds what it has itself sent lately. The limit can still be passed by
// what the other nodes send in that time, which is at most the limit for each.
type storage struct {
	bounded    bool
	limitBytes int64
	// published is what clients have sent. reserved is what those messages count for beyond their size, if they may be dead-lettered.
	published, reserved unreported
	// letterBytes has the latest figures for the letters that have yet to leave their queues.
	letterBytes [waitingPeriods]int64
	// full says why publishers are blocked, or is empty.
	full    string
	blocked []Publisher
	advance advance
}

// Letters count as waiting only after so many censusPeriods. Those of a chain get room by themselves.
const waitingPeriods = 10

// unreported is what this node has added to a vhost, and the leader's figure may lack.
type unreported struct {
	// sendingBytes is unanswered. recentBytes was saved in this censusPeriod and the three before.
	sendingBytes int64
	recentBytes  [4]int64
}

func (s *unreported) noteAnswered(bytes int64) {
	s.sendingBytes -= bytes
	s.recentBytes[0] += bytes
}

func (s *unreported) age() {
	copy(s.recentBytes[1:], s.recentBytes[:])
	s.recentBytes[0] = 0
}

func (s *unreported) total() int64 {
	total := s.sendingBytes
	for _, n := range s.recentBytes {
		total += n
	}
	return total
}

// reviewStorage blocks or unblocks a vhost's publishers on this node.
func (ts *Tenants) reviewStorage(t *Tenant) {
	t.limitBytes, t.bounded = ts.limit(t, meta.MaxStoredBytes)
	var sentBytes int64
	if t.bounded {
		sentBytes = t.published.total() + t.reservedForDeaths()
	}
	if t.User == "" {
		sentBytes = ts.unreported.sum(t.VHost, ts.cell, sentBytes)
	}
	isFull := t.bounded && t.others.Stored.Bytes+sentBytes >= t.limitBytes
	if isFull == (t.full != "") {
		return
	}
	t.full, t.advance = "", newAdvance()
	if isFull {
		t.full = fmt.Sprintf("vhost '%s' has reached its limit of %d stored bytes", t.VHost, t.limitBytes)
		if t.reservedForDeaths() > 0 {
			t.full += fmt.Sprintf("; a message that may be dead-lettered counts as at least %d", meta.MortalBytesMin)
		}
	}
	ts.health.Clear(health.VHostFull, t.VHost)
	ts.warnIfFull(t)
	ts.announce(t)
}

func (ts *Tenants) warnIfFull(t *Tenant) {
	if t.full == "" {
		return
	}
	message := t.full
	if slices.Min(t.letterBytes[:]) > t.others.Stored.Bytes/2 {
		message += "; most of it is dead letters that wait, and cannot be consumed or purged: raise the limit, make room in their targets, or delete their queue"
	}
	ts.health.Raise(health.VHostFull, t.VHost, message)
}

// WhyBlocked says why a vhost's publishers are blocked, or is empty.
func (ts *Tenants) WhyBlocked(t *Tenant) string {
	if ts.hasRivals {
		return meta.TwoHistories
	}
	return t.full
}

// BlockAll blocks or unblocks the publishers of every vhost.
func (ts *Tenants) BlockAll(hasRivals bool) {
	if hasRivals != ts.hasRivals {
		ts.hasRivals = hasRivals
		for _, name := range slices.SortedFunc(maps.Keys(ts.all), meta.Tenant.Compare) {
			if t := ts.all[name]; t.User == "" {
				ts.announce(t)
			}
		}
	}
}

// announce follows a change of WhyBlocked.
func (ts *Tenants) announce(t *Tenant) {
	blocked := t.blocked
	t.blocked = nil
	for _, pb := range blocked {
		pb.Unblock()
	}
	ts.changed(t)
}

// A Publisher has a message that waits for its vhost.
type Publisher interface {
	// MayAdvance reports whether that may enter the vhost although it is full.
	MayAdvance() bool
	// Unblock has it try again, in a later turn.
	Unblock()
}

// Block has a publisher told when it may try again.
func (t *Tenant) Block(pb Publisher) { t.blocked = append(t.blocked, pb) }

// Forget undoes block.
func (t *Tenant) Forget(pb Publisher) {
	t.blocked = slices.DeleteFunc(t.blocked, func(other Publisher) bool { return other == pb })
}

// LimitsBytes reports whether the vhost has a limit on stored bytes.
func (t *Tenant) LimitsBytes() bool { return t.bounded }

// CouldNeverStore reports whether so many bytes are more than that limit.
func (t *Tenant) CouldNeverStore(bytes int64) bool { return t.bounded && bytes > t.limitBytes }

// BlocksAll reports whether the cluster has two histories, so that no vhost takes a message.
func (ts *Tenants) BlocksAll() bool { return ts.hasRivals }

// Size is what some messages add to their vhost, and what they count for beyond that if they may be dead-lettered.
type Size struct{ Bytes, reservedBytes int64 }

// Plus adds.
func (s Size) Plus(o Size) Size {
	return Size{s.Bytes + o.Bytes, s.reservedBytes + o.reservedBytes}
}

// SizeOf returns that of a message which goes to some queues.
func SizeOf(messageBytes, queues int) Size {
	return Size{int64(messageBytes * queues), int64(max(meta.MortalBytesMin-messageBytes, 0) * queues)}
}

// Charge counts messages that are on their way against the limit of their vhost, which must have one. NoteStored or refund must follow.
func (ts *Tenants) Charge(t *Tenant, s Size) {
	t.published.sendingBytes += s.Bytes
	t.reserved.sendingBytes += s.reservedBytes
	t.advance.usedBytes += s.Bytes
	ts.reviewStorage(t)
}

// Refund follows a charge for messages that are known not to be stored.
func (ts *Tenants) Refund(t *Tenant, s Size) {
	t.published.sendingBytes -= s.Bytes
	t.reserved.sendingBytes -= s.reservedBytes
	t.advance.usedBytes = max(t.advance.usedBytes-s.Bytes, 0)
	ts.reviewStorage(t)
}

// NoteStored follows the answer to any others.
func (t *Tenant) NoteStored(s Size) {
	t.published.noteAnswered(s.Bytes)
	t.reserved.noteAnswered(s.reservedBytes)
}
