package rejoin

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Trust says how far a replica's stored state can be believed. Greater is worse.
type Trust uint8

const (
	// Sound state holds every promise that the replica has made.
	Sound Trust = iota
	// Doubted state is probably sound, but nothing shows it, as after a power cut.
	Doubted
	// Lost state is known to lack something that was synced: the disk is an old
	// one, or it was damaged.
	Lost
	// Diverged state holds committed entries that the group does not. It is final.
	Diverged
)

// Doubt is what is known against a replica's stored state. Zero means nothing.
type Doubt struct {
	Trust Trust
	// Excused are the nodes to which the replica promised nothing that it could
	// have forgotten. It need not wait for them.
	Excused []ident.Node
}

// Merge returns the doubt that covers both d and other.
func (d Doubt) Merge(other Doubt) Doubt {
	switch {
	case d.Trust == Sound:
		return other
	case other.Trust == Sound:
		return d
	}
	merged := Doubt{Trust: max(d.Trust, other.Trust)}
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
	// Rewound says that the metadata has since gone on at the risk of loss, and so may
	// have forgotten a later run.
	Rewound bool
}

// Suspension says that, from a position in its log on, a run exchanges nothing with
// Node in any queue's group. The run stops before it proposes the Suspension, and
// starts again only once the metadata has committed a Registration without it.
type Suspension struct {
	Node     ident.Node
	Position uint64
}

// Supersedes reports whether r is a later statement than old.
func (r Registration) Supersedes(old Registration) bool {
	return r.Boot > old.Boot || r.Boot == old.Boot && r.Seq > old.Seq
}

// History is what a disk remembers of its own runs. [peer.Identity] implements it.
type History interface {
	// Boot is the present run.
	Boot() ident.Boot
	// Holds reports whether the disk has all that a run synced up to a position.
	Holds(run ident.Boot, position uint64) bool
	// WholeSince reports whether the disk is known to have all that was synced by
	// a run, and by each run after it. A run is whole if it ended in an orderly
	// stop, or if the next start found its last position in the machine's memory.
	WholeSince(run ident.Boot) bool
	// UnmarkedAt is the latest run that did not find that position in memory.
	UnmarkedAt() ident.Boot
	// LostAt is the latest run that began after proof that the disk is an old one.
	LostAt() ident.Boot
}

// judgeQueues returns the doubt that a restart casts on the replicas of all queues.
// judged is the latest run that has taken such a verdict.
//
// An orderly stop's note on the disk proves nothing by itself, since it would come
// back with a snapshot. It counts because the metadata says that no later run has
// registered. The same goes for a position in memory, as the disk may have run on
// another machine since.
func judgeQueues(h History, registered Registration, judged ident.Boot) Doubt {
	forgotRun := registered.Boot != 0 && !h.Holds(registered.Boot, 0)
	lost := forgotRun || h.LostAt() > judged
	restsOnRecord := registered.Rewound && h.UnmarkedAt() > registered.Boot
	if !lost && !restsOnRecord && h.WholeSince(registered.Boot) {
		return Doubt{}
	}
	d := Doubt{Trust: Doubted}
	for _, s := range registered.Suspensions {
		if h.Holds(registered.Boot, s.Position) {
			d.Excused = append(d.Excused, s.Node)
		} else {
			lost = true
		}
	}
	if lost {
		d.Trust = Lost
	}
	return d
}

// judgeMetadata is judgeQueues for the metadata's own replica. That has no higher
// authority to register with, so only the position in memory is evidence.
func judgeMetadata(h History, judged ident.Boot) Doubt {
	switch {
	case h.LostAt() > judged:
		return Doubt{Trust: Lost}
	case h.UnmarkedAt() > judged:
		return Doubt{Trust: Doubted}
	}
	return Doubt{}
}
