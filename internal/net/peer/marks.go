package peer

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Every frame tells how far the sender's log is synced. The receiver keeps the highest
// such mark, and its own frames show it back. That exposes most old disks at first
// contact. It is no evidence that a disk is current, since a peer that crashes forgets
// its latest marks, and one that was away has none.

const (
	marksKey = "marks"
	// markPeriod bounds how much of its peers' marks a node forgets when it crashes.
	markPeriod = time.Second
)

// Disk is what this run knows about its own disk. [trust.Disk] implements it.
type Disk interface {
	Boot() ident.Boot
	Mark() ident.Mark
	// Shown takes what a peer remembers of the disk, and reports whether this run may go on.
	Shown(ident.Boot, ident.Mark) bool
	// WentBackAfter reports whether the disk is known to have gone back in time since it had a mark.
	WentBackAfter(ident.Mark) bool
}

// marks are what a link remembers of its peer's disk.
type marks struct {
	highest ident.Mark
	// earlier is what highest was before the peer last started without evidence. It is
	// kept until the peer has seen it.
	earlier ident.Mark
	// first is the first that this node took as a member. If the peer goes back to before this node joined,
	// that may be the only one which is of a run that it has had.
	first ident.Mark
}

// toEcho leaves out a first mark that the highest makes needless.
func (ms marks) toEcho() marks {
	if ms.first.Since == ms.highest.Since {
		ms.first = ident.Mark{}
	}
	return ms
}

func appendMark(b []byte, m ident.Mark) []byte { return wire.Uint(wire.Uint(b, m.Since), m.Position) }

func readMark(r *wire.Reader) ident.Mark {
	return ident.Mark{Since: ident.Boot(r.Uint()), Position: r.Uint()}
}

// Vouched reports whether n, in this run, has had its chance to expose this disk.
func (m *Mesh) Vouched(n ident.Node) bool {
	k := m.links[n]
	return n == m.Self() || k != nil && k.vouched
}

// ShownBy returns the latest mark that n has shown of this disk, from before the disk last started without evidence.
func (m *Mesh) ShownBy(n ident.Node) ident.Mark {
	if k := m.links[n]; k != nil {
		return k.shown
	}
	return ident.Mark{}
}

// LearnBoot takes word of a run of n. An earlier one that speaks is then shown it.
func (m *Mesh) LearnBoot(n ident.Node, boot ident.Boot) {
	if k := m.link(n); boot > k.boot && n != m.Self() {
		k.beginRun(boot)
	}
}

// NoteBootAtJoin takes the latest run of n that had registered when this node joined.
func (m *Mesh) NoteBootAtJoin(n ident.Node, boot ident.Boot) {
	if n != m.Self() {
		m.link(n).bootAtJoin = boot
	}
}

// CheckRun takes word from n of one of this disk's runs, and reports whether this run may
// go on. If not, the node falls silent and Options.OnOldDisk follows.
func (m *Mesh) CheckRun(n ident.Node, boot ident.Boot) bool { return m.check(n, boot, ident.Mark{}) }

func (m *Mesh) check(from ident.Node, boot ident.Boot, mark ident.Mark) bool {
	if !m.silenced && !m.opts.Disk.Shown(boot, mark) {
		m.silenced = true
		m.opts.OnOldDisk(from)
	}
	return !m.silenced
}

// exchangeMarks checks the sender's marks of this disk, and updates ours of its disk.
func (m *Mesh) exchangeMarks(k *link, h *header) bool {
	if !m.check(k.node, h.echoBoot, h.echoMarks.highest) || !m.check(k.node, 0, h.echoMarks.earlier) {
		return false
	}
	for _, mark := range [...]ident.Mark{h.echoMarks.highest, h.echoMarks.earlier} {
		if mark.Since < m.opts.Disk.Mark().Since && k.shown.Before(mark) {
			k.shown = mark
		}
	}
	// A node that had not joined when it took a mark may have joined just now, and this one may not have heard of it.
	lost := func(mark ident.Mark) bool {
		return h.cluster != 0 && mark.Position != 0 && m.opts.Disk.WentBackAfter(mark)
	}
	k.knewLostRun = k.knewLostRun || lost(h.echoMarks.highest) || lost(h.echoMarks.earlier) || lost(h.echoMarks.first)
	if h.boot < k.bootAtJoin {
		h.mark.Position = 0 // It was sent before this node joined: see blurMarks.
	}
	if k.marks.highest.Before(h.mark) {
		if k.marks.highest.Since != h.mark.Since && k.marks.earlier.Since == 0 {
			k.marks.earlier = k.marks.highest
		}
		isFirst := k.marks.highest.Position == 0
		if k.marks.highest, m.marksChanged = h.mark, true; isFirst {
			k.marks.first = h.mark
		}
		if isFirst && m.loop.Now() < m.newMemberUntil {
			m.SaveMarks() // Until now, a crash would have left it no proof that it has joined.
		}
	}
	if h.flags&flagVouched != 0 {
		k.marks.earlier = ident.Mark{}
	}
	if h.flags&flagVouched == 0 || !k.vouched {
		m.greet(k)
	}
	if !k.vouched {
		k.vouched = true
		m.emit(k, Vouched)
	}
	return true
}

// blurMarks takes the positions out of the marks that a node took before it joined, so that
// no peer mistakes them for a member's. They still expose a disk that has lost the whole run.
func (m *Mesh) blurMarks() {
	m.newMemberUntil = m.loop.Now() + markPeriod
	for _, k := range m.links {
		m.marksChanged = m.marksChanged || k.marks.highest.Position != 0
		k.marks.highest.Position, k.marks.earlier.Position, k.marks.first = 0, 0, ident.Mark{}
	}
	m.SaveMarks()
}

func (m *Mesh) loadMarks() {
	for r := wire.NewReader(m.store.Get(marksKey)); r.Len() > 0; {
		k := m.link(ident.Node(r.Fixed()))
		k.marks.highest, k.marks.first, k.boot = readMark(r), readMark(r), ident.Boot(r.Uint())
	}
}

// SaveMarks stores the peers' marks and latest runs, if they have changed.
func (m *Mesh) SaveMarks() {
	if !m.marksChanged {
		return
	}
	m.marksChanged = false
	var b []byte
	for _, n := range slices.Sorted(maps.Keys(m.links)) {
		if k := m.links[n]; k.marks.highest.Since != 0 {
			b = wire.Uint(appendMark(appendMark(wire.Fixed(b, n), k.marks.highest), k.marks.first), k.boot)
		}
	}
	m.store.Put(marksKey, b)
}
