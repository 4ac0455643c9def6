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

// Identity is this disk's.
func (m *Mesh) Identity() *Identity { return m.id }

// Synced follows each sync of the store, before anything that waited for it is sent.
func (m *Mesh) Synced() { m.id.remember(LocalMark{Boot: m.Boot(), Position: m.store.Position()}) }

// Vouched reports whether n, in this run, has had its chance to expose this disk.
func (m *Mesh) Vouched(n ident.Node) bool {
	k := m.links[n]
	return n == m.Self() || k != nil && k.vouched
}

// LearnBoot takes word of a run of n. An earlier one that speaks is then shown it.
func (m *Mesh) LearnBoot(n ident.Node, boot ident.Boot) {
	if k := m.link(n); boot > k.boot && n != m.Self() {
		k.beginRun(boot)
	}
}

// CheckRun takes word from n of one of this disk's runs, and reports whether the disk
// remembers it. If not, the node falls silent and Options.OnOldDisk follows.
func (m *Mesh) CheckRun(n ident.Node, boot ident.Boot) bool { return m.check(n, mark{boot: boot}) }

func (m *Mesh) check(from ident.Node, k mark) bool {
	if m.id.remembers(k) {
		return true
	}
	if !m.silenced {
		m.silenced, m.id.exposedBy = true, k.boot
		m.id.absorbed = m.id.doubted(k) && m.opts.Absorb != nil && m.opts.Absorb()
		m.id.save()
		m.opts.OnOldDisk(from)
	}
	return false
}

// exchangeMarks checks the sender's mark of this disk, and updates ours of its disk.
func (m *Mesh) exchangeMarks(k *link, h *header) bool {
	if !m.check(k.node, mark{boot: h.echoBoot}) || !m.check(k.node, h.mark) {
		return false
	}
	// A mark from an earlier run is kept until its owner has seen it.
	seen := mark{h.boot, h.position}
	further := seen.boot == k.mark.boot && seen.position > k.mark.position
	replaceable := seen.boot != k.mark.boot && (k.mark.boot == 0 || h.flags&flagVouched != 0)
	if further || replaceable {
		k.mark = seen
	}
	m.marksChanged = m.marksChanged || further || seen.boot != k.savedBoot || replaceable
	if h.flags&flagVouched == 0 || !k.vouched {
		m.greet(k)
	}
	if !k.vouched {
		k.vouched = true
		m.emit(k, Vouched)
	}
	return true
}

func (m *Mesh) loadMarks() {
	for r := wire.NewReader(m.store.Get(marksKey)); r.Len() > 0; {
		k := m.link(ident.Node(r.Fixed()))
		k.mark, k.boot = readMark(r), ident.Boot(r.Uint())
		k.savedBoot = k.boot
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
		if k := m.links[n]; k.mark.boot != 0 {
			b, k.savedBoot = wire.Uint(k.mark.append(wire.Fixed(b, n)), k.boot), k.boot
		}
	}
	m.store.Put(marksKey, b)
}
