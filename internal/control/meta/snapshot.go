package meta

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/trust"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/rows"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A snapshot is a length-prefixed snapshotHead, and then each record in order. From version.Third on,
// the head has no bindings, and the rest is as in packed.go.
type snapshotHead struct {
	Counters      storedCounters
	Nodes         []Node
	AccessVersion uint64
	Catalog       Definitions // without queues
	// Versions has one item for each of Catalog.Exchanges.
	Versions        []uint64
	Askers          map[ident.Node]*asker
	Audit, Logins   []AuditEntry
	Registrations   map[ident.Node]trust.Registration
	AccessRevoked   uint64
	Staged          []Policy `cbor:",omitempty"`
	PlacementGroups []*Queue `cbor:",omitempty"`
	ClosingVHosts   []string `cbor:",omitempty"`
	// AccessRows has all that belongs to users, in place of Catalog's lists. It needs version.Sixth.
	AccessRows rows.Batch     `cbor:",omitempty"`
	Devices    *storedDevices `cbor:",omitempty"`
	Drains     []DrainRecord  `cbor:",omitempty"` // needs version.Sixth
}

// storedCounters adds those that other parts own. It is encoded as one flat map.
type storedCounters struct {
	counters
	Routes, BalanceAsked uint64
}

const typicalRecordBytes = 128

// Frozen is a State as it once was. It shares with it only what is never
// changed, so any goroutine may use it.
type Frozen struct {
	head    snapshotHead // without its Catalog
	catalog *catalog
	records *Records
	devices frozenDevices
}

// Freeze shares the queues and bindings, and copies the rest.
func (s *State) Freeze() *Frozen {
	catalog, access := s.catalog(), s.Access()
	head := snapshotHead{
		storedCounters{s.counters, s.VHosts.Routes, s.Nodes.BalanceAsked}, slices.Clone(s.Nodes.nodes), access.Version, Definitions{}, nil, maps.Clone(s.askers),
		slices.Clone(s.Audit.audit), slices.Clone(s.Audit.logins), maps.Clone(s.Registry.registrations), access.Revoked, s.stagedPolicies(), s.Queues.groupRecords(),
		access.Closing, "", nil, s.Drains.records,
	}
	head.Counters.Groups.Issued = slices.Clone(s.Groups.Issued)
	head.Counters.LastEras, head.Counters.VHostIDs = maps.Clone(s.LastEras), maps.Clone(s.VHostIDs)
	head.Counters.LastImports, head.Counters.Holds = maps.Clone(s.LastImports), maps.Clone(s.Holds)
	head.Counters.Restores = cloneRestores(s.Restores)
	head.Counters.Unsealed = maps.Clone(s.Unsealed)
	for id, a := range s.askers {
		head.Askers[id] = &asker{a.Boot, a.Floor, maps.Clone(a.Outcomes)}
	}
	for _, e := range catalog.Exchanges {
		head.Versions = append(head.Versions, s.VHosts.exchange(Name{e.VHost, e.Name}).version)
	}
	return &Frozen{head, catalog, s.Queues.records.Freeze(), freezeDevices(s)}
}

// RoughBytes guesses the size of the snapshot.
func (f *Frozen) RoughBytes() int {
	items := f.records.Len() + f.catalog.bindingCount + len(f.head.Nodes) + len(f.catalog.Exchanges)
	for _, policies := range f.catalog.policies {
		items += policies.Len()
	}
	return typicalRecordBytes*items + f.catalog.Access.table.Bytes() + f.devices.roughBytes
}

// Encode returns the snapshot. Equal states give equal bytes.
func (f *Frozen) Encode() []byte {
	head := f.head
	head.Devices = f.devices.stored()
	if head.Counters.Upgrade.packs() {
		head.Catalog = *f.catalog.withoutBindings()
		f.catalog.Access.store(&head)
		return f.catalog.appendPacked(wire.Bytes(nil, Encode(head)), f.records)
	}
	head.Catalog = *f.catalog.complete()
	f.catalog.Access.store(&head)
	b := wire.Bytes(make([]byte, 0, f.RoughBytes()), Encode(head))
	for q := range f.records.All() {
		b = must(q.appendTo(b))
	}
	return b
}

// Snapshot encodes the state as it is.
func (s *State) Snapshot() []byte { return s.Freeze().Encode() }

// Restore decodes a Snapshot. No bytes give a NewState.
func Restore(snapshot []byte) (*State, error) {
	s := NewState()
	if len(snapshot) == 0 {
		return s, nil
	}
	r := wire.NewReader(snapshot)
	var head snapshotHead
	if err := Decode(r.Bytes(), &head); err != nil {
		return nil, fmt.Errorf("metadata snapshot: %w", err)
	}
	if l := (loader{s}); !l.restoreHead(&head) || !l.restoreRest(r, &head) || !head.Devices.restore(s) {
		return nil, fmt.Errorf("metadata snapshot: %w", wire.ErrMalformed)
	}
	return s, nil
}

// loader fills a new State from a snapshot.
type loader struct{ state *State }

func (l loader) restoreHead(head *snapshotHead) bool {
	s := l.state
	d := &head.Catalog
	s.counters, s.Nodes.nodes, s.Audit.audit, s.Audit.logins = head.Counters.counters, head.Nodes, head.Audit, head.Logins
	s.VHosts.Routes, s.Nodes.BalanceAsked, s.Drains.records = head.Counters.Routes, head.Counters.BalanceAsked, head.Drains
	if !s.rights.restore(head) {
		return false
	}
	s.labels = d.Labels
	maps.Copy(s.Registry.registrations, head.Registrations)
	for id, a := range head.Askers {
		if a == nil || a.Outcomes == nil {
			return false
		}
		s.askers[id] = a
	}
	for _, name := range d.VHosts {
		s.VHosts.vhosts[name] = newVHost(name, &s.Queues)
		s.VHosts.vhosts[name].policies = s.VHosts.vhosts[name].policies.WithDefaults(d.LabelOf(name).Defaults)
	}
	if !l.restorePolicies(d.Policies, s.VHosts.addPolicy) || !l.restorePolicies(head.Staged, s.VHosts.addStaged) {
		return false
	}
	for name := range s.Holds {
		if s.VHosts.vhosts[name] == nil {
			return false
		}
	}
	for i, e := range d.Exchanges {
		if s.VHosts.vhosts[e.VHost] == nil || i >= len(head.Versions) {
			return false
		}
		s.VHosts.vhosts[e.VHost].exchanges[e.Name] = newExchange(e, head.Versions[i])
		s.VHosts.vhosts[e.VHost].countIfClosed(s.VHosts.vhosts[e.VHost].exchanges[e.Name], 1)
		s.VHosts.weigh(s.VHosts.vhosts[e.VHost], e.weight(), +1)
	}
	return s.Groups.NextGroup > ident.MetaGroup && s.Queues.restoreGroups(head.PlacementGroups)
}

func (l loader) restorePolicies(policies []Policy, add func(*vhost, *policy.Compiled)) bool {
	s := l.state
	for _, p := range policies {
		v, compiled, err := s.VHosts.compile(p)
		if err != nil {
			return false
		}
		add(v, compiled)
	}
	return true
}

func (l loader) restoreRest(r *wire.Reader, head *snapshotHead) bool {
	s := l.state
	if head.Counters.Upgrade.packs() {
		u := newUnpacker(r, &s.Queues.records)
		l.restorePacked(u)
		l.restorePackedBindings(u, head.Catalog.Exchanges)
		return r.Err() == nil
	}
	for r.Len() > 0 {
		q := new(Queue)
		q.read(r)
		l.restoreRecord(r, q)
	}
	for _, b := range head.Catalog.Bindings {
		x := s.VHosts.exchange(Name{b.VHost, b.Source})
		if x == nil {
			return false
		}
		s.VHosts.link(s.VHosts.vhosts[b.VHost], x, &b)
	}
	return r.Err() == nil
}

func (l loader) restoreRecord(r *wire.Reader, q *Queue) {
	s := l.state
	hasGroup, hasVHost := q.Shared.Group == 0 || s.Queues.groups[q.Shared.Group] != nil, q.Group == ident.MetaGroup || s.VHosts.vhosts[q.VHost] != nil
	if r.Err() != nil || q.Group == 0 || s.Forgot(q.Group) || s.Queues.records.Has(q.Group) || s.Queues.groups[q.Group] != nil || !hasGroup || !hasVHost {
		r.Fail()
		return
	}
	s.index(nil, q)
}

// restorePacked does for the plain members of placement groups what index would. It fills one index after
// another, and counts all that are alike at once, since anything else would wait for memory at each member.
func (l loader) restorePacked(u *unpacker) {
	s := l.state
	var names nameBatch
	u.readRecords(func(id ident.Group, name []byte, p *sharedProfile) {
		if p.vhost == nil {
			p.vhost = s.VHosts.vhosts[p.VHost]
		}
		if p.vhost == nil || id == ident.MetaGroup || s.Forgot(id) {
			u.Fail()
			return
		}
		names.add(p.VHost, name, id)
		p.vhost.queues.Add(id)
	}, func(q *Queue) { l.restoreRecord(u.Reader, q) })
	if u.Err() != nil || !s.Queues.restoreMembers(u.placingList) {
		u.Fail()
		return
	}
	s.Queues.names.addAll(&s.Queues.records, &names)
	for _, p := range u.profileList {
		s.VHosts.weighQueues(&p.Queue, p.members)
		s.VHosts.weigh(p.vhost, weightOfNames(p.nameBytes), +1)
	}
}

// restorePackedBindings does what link would. It indexes the bindings in the order of their queues, which moves nothing.
func (l loader) restorePackedBindings(u *unpacker, exchanges []Exchange) {
	s := l.state
	type unindexed struct {
		group  ident.Group
		serial uint64
		source int
	}
	sources, vhosts := make([]*exchange, len(exchanges)), make([]*vhost, len(exchanges))
	for i, e := range exchanges {
		sources[i], vhosts[i] = s.VHosts.exchange(Name{e.VHost, e.Name}), s.VHosts.vhosts[e.VHost]
	}
	all, isTopic := make([]unindexed, 0, s.Queues.records.Len()), make([]bool, len(exchanges))
	for i, x := range sources {
		isTopic[i] = x.isTopic()
	}
	u.readBindings(len(exchanges), func(source int, b *storedBinding) {
		s.VHosts.nextBinding++
		sources[source].bindings.putStored(s.VHosts.nextBinding, b)
		w := b.weight(sources[source].bindings.source, isTopic[source])
		s.VHosts.weigh(vhosts[source], w, +1)
		sources[source].bindingsWeight.add(w, +1)
		all = append(all, unindexed{b.group, s.VHosts.nextBinding, source})
	})
	slices.SortFunc(all, func(a, b unindexed) int { return cmp.Compare(a.group, b.group) })
	var list []byte
	for len(all) > 0 {
		v, count := vhosts[all[0].source], 1
		for count < len(all) && all[count].group == all[0].group {
			count++
		}
		list = list[:0]
		for _, b := range all[:count] {
			if x := sources[b.source]; b.group == 0 || count > fewBindings {
				vhosts[b.source].inbound.add(x.bindings.Get(b.serial), b.serial)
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
