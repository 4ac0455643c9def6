package queue

import "time"

// An aspect is a part of Settings that changes as a whole.
type aspect struct {
	kind aspectKind
	// take copies it.
	take func(to, from *Settings)
	// spare, for a limit or a rule, changes s so that it harms no message which other would spare. Nil means take: neither value is the looser.
	spare func(s, other *Settings)
	// slot, for a limit or a rule, is its place in Since. It is stored, so it must never change.
	slot int
}

type aspectKind uint8

const (
	// aLimit says when messages die, or where they then go. A policy may change it, and an import loosens it before it tightens any.
	aLimit aspectKind = iota
	// aRule is any other aspect that a policy may change.
	aRule
	// fixedAtBirth is decided when the queue is made, and cannot be told from its declaration afterwards.
	fixedAtBirth
	// fromRecord follows from the rest of the queue's record in the metadata.
	fromRecord
)

// aspects has every field of Settings exactly once.
var aspects = [...]aspect{
	{kind: aLimit, slot: 0, take: func(to, from *Settings) { to.MessageTTLMillis = from.MessageTTLMillis },
		spare: func(s, other *Settings) { s.MessageTTLMillis = s.MessageTTLMillis.looser(other.MessageTTLMillis) }},
	{kind: aLimit, slot: 1, take: func(to, from *Settings) { to.DeliveryLimit = from.DeliveryLimit },
		spare: func(s, other *Settings) { s.DeliveryLimit = s.DeliveryLimit.looser(other.DeliveryLimit) }},
	{kind: aLimit, slot: 2, take: func(to, from *Settings) { to.MaxLength = from.MaxLength },
		spare: func(s, other *Settings) { s.MaxLength = s.MaxLength.looser(other.MaxLength) }},
	{kind: aLimit, slot: 3, take: func(to, from *Settings) { to.MaxBytes = from.MaxBytes },
		spare: func(s, other *Settings) { s.MaxBytes = s.MaxBytes.looser(other.MaxBytes) }},
	{kind: aLimit, slot: 4, take: func(to, from *Settings) { to.Expires = from.Expires },
		spare: func(s, other *Settings) { s.Expires = longer(s.Expires, other.Expires) }},
	{kind: aLimit, slot: 5, take: func(to, from *Settings) { to.Overflow = from.Overflow },
		spare: func(s, other *Settings) {
			if s.Overflow == DropHead {
				s.Overflow = other.Overflow
			}
		}},
	{kind: aLimit, slot: 6, take: func(to, from *Settings) { to.KeepUnroutable = from.KeepUnroutable },
		spare: func(s, other *Settings) { s.KeepUnroutable = s.KeepUnroutable || other.KeepUnroutable }},
	{kind: aLimit, slot: 7, take: takeLetterRoute,
		spare: func(s, other *Settings) {
			if other.DeadLetter && !s.DeadLetter {
				takeLetterRoute(s, other)
			}
		}},

	{kind: aRule, slot: 9, take: func(to, from *Settings) { to.ConsumerTimeout = from.ConsumerTimeout },
		spare: func(s, other *Settings) { s.ConsumerTimeout = longer(s.ConsumerTimeout, other.ConsumerTimeout) }},
	{kind: aRule, slot: 10, take: func(to, from *Settings) { to.Dedup = from.Dedup }},
	{kind: aRule, slot: 11, take: takeWork(func(to, from *WorkRules) { to.Retry = from.Retry })},
	{kind: aRule, slot: 12, take: takeWork(func(to, from *WorkRules) { to.BlamesOldest = from.BlamesOldest })},
	{kind: aRule, slot: 13, take: takeWork(func(to, from *WorkRules) {
		to.KeyIsRoutingKey, to.KeyHeader, to.KeyPrefetch = from.KeyIsRoutingKey, from.KeyHeader, from.KeyPrefetch
	})},

	{kind: fixedAtBirth, take: func(to, from *Settings) { to.Order = from.Order }},
	{kind: fixedAtBirth, take: func(to, from *Settings) { to.ActiveYields = from.ActiveYields }},

	{kind: fromRecord, take: func(to, from *Settings) { to.SingleActiveConsumer = from.SingleActiveConsumer }},
	{kind: fromRecord, take: func(to, from *Settings) { to.AutoDelete = from.AutoDelete }},
	{kind: fromRecord, take: func(to, from *Settings) { to.Transient = from.Transient }},
	{kind: fromRecord, take: func(to, from *Settings) { to.Still = from.Still }},
}

func takeLetterRoute(to, from *Settings) {
	to.DeadLetter, to.DeadLetterExchange, to.ReplacesKey, to.DeadLetterKey = from.DeadLetter, from.DeadLetterExchange, from.ReplacesKey, from.DeadLetterKey
}

func takeWork(take func(to, from *WorkRules)) func(to, from *Settings) {
	return func(to, from *Settings) {
		if to.Work != from.Work {
			rules := to.Work.Rules()
			take(&rules, new(from.Work.Rules()))
			to.Work = WorkOf(rules)
		}
	}
}

// longer returns the longer of two waits. Zero is for ever.
func longer(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

func (a *aspect) followsPolicies() bool { return a.kind == aLimit || a.kind == aRule }

// LoosenedTo returns s, with its limits changed so that they drop no message that those of other would keep.
func (s Settings) LoosenedTo(other Settings) Settings {
	for _, a := range &aspects {
		if a.kind == aLimit {
			a.spare(&s, &other)
		}
	}
	return s
}

// BornAs returns s, with what is fixed at a queue's birth taken from other.
func (s Settings) BornAs(other Settings) Settings {
	for _, a := range &aspects {
		if a.kind == fixedAtBirth {
			a.take(&s, &other)
		}
	}
	return s
}

// Since has, for each limit and rule, the revision of a queue's record that last changed it, or zero. Between the two it has Latest.
// The rules have revisions only under version.Fourth. Where one has none, Latest stands for it.
type Since [14]uint64

const latestSlot = 8

// Latest is the revision that last changed any of the settings, or zero.
func (s Since) Latest() uint64 { return s[latestSlot] }

// Stored returns the elements that a record's encoding has, with or without those of the rules.
func (s *Since) Stored(withRules bool) []uint64 {
	if withRules {
		return s[:]
	}
	return s[:latestSlot+1]
}

// WithoutRules returns s as it is kept before version.Fourth.
func (s Since) WithoutRules() Since {
	clear(s[latestSlot+1:])
	return s
}

// HasRules reports whether some rule has a revision.
func (s Since) HasRules() bool { return s != s.WithoutRules() }

func (s Since) of(a *aspect) uint64 {
	if a.kind == aRule && s[a.slot] == 0 {
		return s.Latest()
	}
	return s[a.slot]
}

// After returns what follows from a revision that replaces old by next.
func (s Since) After(revision uint64, old, next Settings) Since {
	var changed Settings
	for _, a := range &aspects {
		changed = old
		a.take(&changed, &next)
		if changed != old && a.followsPolicies() {
			s[a.slot] = revision
		} else if a.kind == aRule {
			s[a.slot] = max(s.of(&a), 1)
		}
	}
	s[latestSlot] = revision
	return s
}

// Over returns what is to replace the settings that a queue took at some revision. Where those are no older than s and yet
// differ, they are from entries that the metadata has lost. Nobody has chosen to go back, so that must drop, repeat and reorder nothing.
func (s Settings) Over(own Settings, revision uint64, since Since) Settings {
	if s == own {
		return s
	}
	next, kept := s, own // Only these copies move to the heap.
	for _, a := range &aspects {
		switch {
		case !a.followsPolicies() || revision < since.of(&a):
		case a.spare != nil:
			a.spare(&next, &kept)
		default:
			a.take(&next, &kept)
		}
	}
	return next
}
