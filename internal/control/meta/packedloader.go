package meta

import (
	"bytes"
	"sync"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// packedLoader gives a new State its packed records, and then its packed bindings. It does what index and link would. But it
// fills one index after another, and counts all members that are alike at once, since anything else would wait for memory at each.
type packedLoader struct {
	*unpacker
	state     *State
	sources   []bindingSource // for each exchange of the head
	unindexed []unindexedBinding
	// indexing has the goroutines that index the members by name and by group, while the bindings are read. No binding needs those indexes.
	indexing     sync.WaitGroup
	hasAllGroups bool
}

type bindingSource struct {
	*exchange
	vhost      *vhost
	isForTopic bool
	// nameless is the namelessWeight for the last arguments, or zero.
	nameless  weight
	arguments []byte
}

type unindexedBinding struct {
	group  ident.Group
	serial uint64
	source int
}

func newPackedLoader(s *State, r *wire.Reader, exchanges []Exchange) *packedLoader {
	p := &packedLoader{unpacker: newUnpacker(r, &s.Queues.records), state: s}
	for _, e := range exchanges {
		x := s.VHosts.exchange(Name{e.VHost, e.Name})
		p.sources = append(p.sources, bindingSource{exchange: x, vhost: s.VHosts.vhosts[e.VHost], isForTopic: x.isTopic()})
	}
	return p
}

// readPiece has read take all of a piece.
func (p *packedLoader) readPiece(piece []byte, read func()) (isSound bool) {
	p.Reader = wire.NewReader(piece)
	read()
	return p.Err() == nil && p.Len() == 0
}

// readRecords takes a count and so many records.
func (p *packedLoader) readRecords() {
	s := p.state
	p.readSomeRecords(func(id ident.Group, profile *sharedProfile) {
		if profile.vhost == nil {
			profile.vhost = s.VHosts.vhosts[profile.VHost]
		}
		if profile.vhost == nil || id == ident.MetaGroup || s.Forgot(id) {
			p.Fail()
			return
		}
		profile.vhost.queues.Add(id)
	}, func(q *Queue) { loader{s}.restoreRecord(p.Reader, q) })
}

func (p *packedLoader) endRecords() {
	s := p.state
	if p.countMembers(); p.Err() != nil {
		return
	}
	p.indexing.Go(func() { s.Queues.restoreNames(p.unpacker) })
	p.indexing.Go(func() { p.hasAllGroups = s.Queues.restoreMembers(p.unpacker) })
	for _, profile := range p.profileList {
		s.VHosts.weighQueues(&profile.Queue, profile.members)
		s.VHosts.weigh(profile.vhost, weightOfNames(profile.nameBytes), +1)
	}
	p.unindexed = make([]unindexedBinding, 0, s.Queues.records.Len())
}

// finish follows the last binding.
func (p *packedLoader) finish() error {
	p.indexBindings()
	if p.indexing.Wait(); !p.hasAllGroups {
		p.Fail()
	}
	return p.Err()
}

// readSomeBindings takes the place of an exchange, a count and so many of its bindings.
func (p *packedLoader) readSomeBindings() {
	if source := p.Uint(); source < uint64(len(p.sources)) {
		p.readBindingsOf(int(source), p.takeBinding)
	} else {
		p.Fail()
	}
}

func (p *packedLoader) takeBinding(source int, b *storedBinding) {
	t, x := &p.state.VHosts, &p.sources[source]
	t.nextBinding++
	x.bindings.putStored(t.nextBinding, b)
	if x.nameless == (weight{}) || !bytes.Equal(x.arguments, b.arguments) {
		x.nameless, x.arguments = namelessWeight(x.bindings.source, b.arguments), b.arguments
	}
	w := b.withNames(x.nameless, x.isForTopic)
	t.weigh(x.vhost, w, +1)
	x.bindingsWeight.add(w, +1)
	p.unindexed = append(p.unindexed, unindexedBinding{b.group, t.nextBinding, source})
}

// indexBindings goes in the order of their queues, which moves nothing.
func (p *packedLoader) indexBindings() {
	all := sortByGroup(p.unindexed)
	var list []byte
	for len(all) > 0 {
		v, count := p.sources[all[0].source].vhost, 1
		for count < len(all) && all[count].group == all[0].group {
			count++
		}
		list = list[:0]
		for _, b := range all[:count] {
			if x := &p.sources[b.source]; b.group == 0 || count > fewBindings {
				x.vhost.inbound.add(x.bindings.Get(b.serial), b.serial)
			} else {
				list = appendLink(list, x.Name, b.serial)
			}
		}
		if len(list) > 0 {
			v.inbound.few.Put(all[0].group, struct{}{}, list)
		}
		all = all[count:]
	}
}

// sortByGroup is a radix sort, over those digits in which the IDs differ. It overwrites its input.
func sortByGroup(all []unindexedBinding) []unindexedBinding {
	const digitBits, digitMask = 8, 1<<8 - 1
	var differing ident.Group
	for _, b := range all {
		differing |= b.group ^ all[0].group
	}
	sorted := make([]unindexedBinding, len(all))
	for shift := 0; differing>>shift != 0; shift += digitBits {
		if differing>>shift&digitMask == 0 {
			continue
		}
		var places [digitMask + 2]int
		for _, b := range all {
			places[b.group>>shift&digitMask+1]++
		}
		for digit := range digitMask {
			places[digit+1] += places[digit]
		}
		for _, b := range all {
			place := &places[b.group>>shift&digitMask]
			sorted[*place] = b
			*place++
		}
		all, sorted = sorted, all
	}
	return all
}
