package trust

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Level says how far a replica's stored state can be believed. Greater is worse.
type Level uint8

const (
	// Sound state holds every promise that the replica has made.
	Sound Level = iota
	// Doubted state is probably sound, but nothing shows it, as after a power cut.
	Doubted
	// Old state is known to lack something that was synced: the disk has gone back in
	// time, or was damaged.
	Old
)

// Doubt is what is known against a replica's stored state. Zero means nothing.
type Doubt struct {
	Level Level
	// Excused are the nodes to which the replica promised nothing that it could
	// have forgotten. It need not wait for them.
	Excused []ident.Node
}

// Equal reports whether two doubts are the same.
func (d Doubt) Equal(other Doubt) bool {
	return d.Level == other.Level && slices.Equal(d.Excused, other.Excused)
}

// Merge returns the doubt that covers both d and other.
func (d Doubt) Merge(other Doubt) Doubt {
	switch {
	case d.Level == Sound:
		return other
	case other.Level == Sound:
		return d
	}
	merged := Doubt{Level: max(d.Level, other.Level)}
	for _, n := range d.Excused {
		if slices.Contains(other.Excused, n) {
			merged.Excused = append(merged.Excused, n)
		}
	}
	return merged
}

// Registration is what the metadata holds about the latest run of a node. A run
// makes no promise in any queue's group until the metadata has committed its
// Registration, so no run after this one can have made any.
type Registration struct {
	Boot ident.Boot // zero if the node has never registered
	// Seq orders the registrations of one run.
	Seq         uint64
	Suspensions []Suspension
	// Rewound says that the metadata has since gone on at the risk of loss, or without a sound
	// copy in some quorum, and so may have forgotten a later run. Its Suspensions then count only with a Receipt.
	Rewound bool
	// Earlier are the node's last few runs before Boot that have registered, in order. The metadata fills it in, from version.Fourth on.
	Earlier []ident.Boot `cbor:",omitempty"`
}

// earlierMax is how many times a node may have restarted since a second history left the true one, and still be told so.
const earlierMax = 128

// Following returns r as the successor of old.
func (r Registration) Following(old Registration) Registration {
	if r.Earlier = old.Earlier; old.Boot != 0 && old.Boot != r.Boot {
		r.Earlier = slices.Concat(old.Earlier[max(len(old.Earlier)+1-earlierMax, 0):], []ident.Boot{old.Boot})
	}
	return r
}

// Denies reports whether a run has certainly never registered in this history of the metadata.
func (r Registration) Denies(run ident.Boot) bool {
	known := append(slices.Clip(r.Earlier), r.Boot)
	return run != 0 && run>>32 >= known[0]>>32 && !slices.Contains(known, run) // A run's number counts runs in its upper half.
}

// Suspension says that, from a position in its log on, a run exchanges nothing with
// Node in any queue's group. The run stops before it proposes the Suspension, and
// starts again only once the metadata has committed a Registration without it.
type Suspension struct {
	Node     ident.Node
	Position uint64
	// Seq is that of the first Registration that had it. It tells apart the run's suspensions of one node.
	Seq uint64
}

// Standing names a Suspension that is in force, by the node and the run that have made it.
type Standing struct {
	By   ident.Node
	Boot ident.Boot
	Seq  uint64
}

// Supersedes reports whether r is a later statement than old.
func (r Registration) Supersedes(old Registration) bool {
	return r.Boot > old.Boot || r.Boot == old.Boot && r.Seq > old.Seq
}
