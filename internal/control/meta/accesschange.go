package meta

import (
	"iter"

	"github.com/drover-mq/drover/internal/base/rows"
)

const (
	// An Access remembers its latest changes, up to between one and two times historyBytes. That is over 10,000 changes of a user.
	historyBytes = 2 << 20
	stepBytes    = 128
	// rightsPageBytes is about what one RightsUpdate carries to a node that needs all rows.
	rightsPageBytes = 512 << 10
)

// AccessChange leads from one Access to a later one. Its fields apply in order.
type AccessChange struct {
	// Lists is nil if they stay.
	Lists *VHostLists `cbor:"1,keyasint,omitempty"`
	Drops []VHostDrop `cbor:"2,keyasint,omitempty"`
	Rows  rows.Batch  `cbor:"3,keyasint,omitempty"`
}

// VHostDrop deletes every permission, or else every topic permission, in a vhost. Those may be too many to name.
type VHostDrop struct {
	_      struct{} `cbor:",toarray"`
	VHost  string
	Topics bool
}

// history is two lists of steps, each with its newest first. The older list is dropped when the newer one is full.
type history struct {
	newer, older *pastChange
	newerBytes   int
}

type pastChange struct {
	since, version uint64
	AccessChange
	before *pastChange
}

// changed returns the Access that follows from a change.
func (a *Access) changed(c AccessChange, version, revoked uint64) *Access {
	next := &Access{version, revoked, a.VHostLists, a.table, a.history}
	if c.Lists != nil {
		next.VHostLists, c.Lists = *c.Lists, new(VHostLists) // The history notes only that they have changed.
	}
	for _, s := range c.Drops {
		kind := byte(permissionRow)
		if s.Topics {
			kind = topicRow
		}
		next.table = next.table.Without(rowKey(kind), func(key string) bool { return vhostOf(key) == s.VHost })
	}
	next.table = next.table.With(c.Rows)
	h := &next.history
	if h.newerBytes >= historyBytes {
		*h = history{older: h.newer}
	}
	h.newer, h.newerBytes = &pastChange{a.Version, version, c, h.newer}, h.newerBytes+stepBytes*(1+len(c.Drops))+len(c.Rows)
	return next
}

// stepsSince returns the steps that have led on from an earlier version, unless some of them are forgotten.
func (a *Access) stepsSince(version uint64) (steps []*pastChange, ok bool) {
	reached := a.Version
	for _, s := range [...]*pastChange{a.history.newer, a.history.older} {
		for ; s != nil && reached > version; s = s.before {
			steps, reached = append(steps, s), s.since
		}
	}
	return steps, version != 0 && reached <= version && version <= a.Version
}

func keysOf(steps []*pastChange) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, s := range steps {
			for r := range s.Rows.All() {
				if !yield(r.Key) {
					return
				}
			}
		}
	}
}

// UsersChangedSince returns the users whose records differ from those in an earlier Access. It fails if anything else may differ too.
func (a *Access) UsersChangedSince(earlier *Access) (users map[string]bool, ok bool) {
	if earlier == nil || earlier.Version >= a.Version {
		return nil, false
	}
	steps, ok := a.stepsSince(earlier.Version)
	for _, s := range steps {
		ok = ok && s.Lists == nil && s.Drops == nil
	}
	if !ok {
		return nil, false
	}
	users = map[string]bool{}
	for key := range keysOf(steps) {
		users[userOf(key)] = true
	}
	return users, true
}

// VHostsKeptSince returns what reports whether a vhost has existed all the time since an earlier Access, and so is still the same one.
// If too many changes lie between the two to tell, isSure is false.
func (a *Access) VHostsKeptSince(earlier *Access) (isKept func(vhost string) bool, isSure bool) {
	steps, isKnown := a.stepsSince(earlier.Version)
	dropped := map[string]bool{}
	for _, s := range steps {
		for _, d := range s.Drops {
			dropped[d.VHost] = true
		}
	}
	return func(vhost string) bool {
		return earlier.HasVHost(vhost) && a.HasVHost(vhost) && !dropped[vhost]
	}, isKnown || a.Version == earlier.Version || a.Version == earlier.Version+1
}

// RightsQuery says which Access a node has. If Next is set, it lacks the rows from that key on.
type RightsQuery struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	Next    string
}

// RightsUpdate answers a RightsQuery. It needs version.Sixth.
type RightsUpdate struct {
	Asked RightsQuery `cbor:"1,keyasint"`
	// Version, Revoked and Sum are those of the sender's Access.
	Version uint64 `cbor:"2,keyasint"`
	Revoked uint64 `cbor:"3,keyasint"`
	Sum     uint64 `cbor:"4,keyasint"`
	// Anew says that Change starts from nothing. Otherwise it brings any version from Asked's on to Version.
	Anew   bool         `cbor:"5,keyasint,omitempty"`
	Change AccessChange `cbor:"6,keyasint"`
	// Page has rows that the receiver lacks. Next is the first key that it then still lacks, if any.
	Page rows.Batch `cbor:"7,keyasint,omitempty"`
	Next string     `cbor:"8,keyasint,omitempty"`
}

// Answer returns the next thing that a node needs in order to have this Access. It keeps no state, so a node may ask whom it likes.
func (a *Access) Answer(q RightsQuery) *RightsUpdate {
	u := &RightsUpdate{Asked: q, Version: a.Version, Revoked: a.Revoked, Sum: a.table.Sum()}
	steps, ok := a.stepsSince(q.Version)
	if !ok {
		u.Anew, u.Change.Lists = true, &a.VHostLists
		u.Page, u.Next = a.table.Page("", rightsPageBytes)
		return u
	}
	for _, s := range steps {
		if u.Change.Drops = append(u.Change.Drops, s.Drops...); s.Lists != nil {
			u.Change.Lists = &a.VHostLists
		}
	}
	var changed []rows.Row // With their present values, which are right whatever was dropped before or after them.
	for key := range keysOf(steps) {
		value, exists := a.table.Get(key)
		changed = append(changed, rows.Row{Key: key, Value: value, Deleted: !exists})
	}
	if u.Change.Rows = rows.NewBatch(changed...); q.Next != "" {
		u.Page, u.Next = a.table.Page(q.Next, rightsPageBytes)
	}
	return u
}
