package queue

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// env is what every part reads, and only the Queue changes: the settings, the time, the cluster version and the hooks.
type env struct {
	// Watcher may be nil. Many queues can share one.
	Watcher *Watcher
	// Revoked, if set, is told when Apply takes messages back from a gateway that has
	// not asked for it. It must not call the Queue.
	Revoked func()
	// Spilled, if set, is given each page that Apply makes. Later states refer to it.
	Spilled func(*cold.Spill)

	settings   Settings
	revision   uint64
	nowMillis  int64
	clock      Clock
	configured bool
	// isTallying says that the entry which is being applied adds to the tally.
	isTallying bool
	// isFourth says that the queue follows the rules of version.Fourth. Its first entry in fourthFormat sets that for good,
	// since a later leader may not have heard of the version yet.
	isFourth bool
	// isFifth says the same of version.Fifth and fifthFormat. It implies isFourth.
	isFifth bool
	// isSeventh says the same of version.Seventh and seventhFormat. It implies isFifth.
	isSeventh bool
}

// A Watcher is told what Apply does. Either function may be nil, and must not call the Queue.
type Watcher struct {
	// Touched is told of each session that changes, perhaps many times.
	Touched func(gateway ident.Node)
	// Left is told of the messages that are removed without an ack.
	Left func(why traffic.Reason, fate traffic.Fate, messages int)
}

// Settings returns the settings in force, and whether there have been any.
func (e *env) Settings() (s Settings, revision uint64, configured bool) {
	return e.settings, e.revision, e.configured
}

// IsStill reports whether a restore has stopped the queue's time.
func (e *env) IsStill() bool { return e.settings.Still.IsSet() }

// Clock returns what the last SetClock said.
func (e *env) Clock() Clock { return e.clock }

// NowMillis is the queue's time as of the last entry applied, or zero.
func (e *env) NowMillis() int64 { return e.nowMillis }

// IsFourth reports whether the queue has had an entry of version.Fourth.
func (e *env) IsFourth() bool { return e.isFourth }

// IsFifth reports whether the queue follows the rules of version.Fifth, and so outlasts its deliveries.
func (e *env) IsFifth() bool { return e.isFifth }

// IsSeventh reports whether the queue has had an entry of version.Seventh.
func (e *env) IsSeventh() bool { return e.isSeventh }

// DeadAtHand is how many dead messages a Spill leaves at hand. One that Outflow.At has
// given among the first so many is therefore never hidden again.
//
// It bounds a parcel of package deadletter, which takes two commits however few it carries.
// A queue of delays passes on all its traffic that way, so it keeps more.
func (e *env) DeadAtHand() int {
	if e.settings.Order.Delays {
		return 8192
	}
	return 1024
}

func (e *env) touch(s *Session) {
	if e.Watcher != nil && e.Watcher.Touched != nil {
		e.Watcher.Touched(s.Gateway)
	}
}
