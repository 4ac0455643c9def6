package meta

import (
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
// the head has no bindings, and the rest is as in packed.go. snapshotparts.go has the form that nodes store and send from version.Seventh on.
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

// Restore decodes a Snapshot, or the only part of one. No bytes give a NewState.
func Restore(snapshot []byte) (*State, error) {
	if len(snapshot) == 0 {
		return NewState(), nil
	}
	if snapshot[0] == partMark {
		d := NewDecoder()
		d.Add(snapshot)
		if _, err := d.State(); err != nil {
			return nil, err
		}
		return d.state, nil
	}
	s, r := NewState(), wire.NewReader(snapshot)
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
		p := newPackedLoader(s, r, head.Catalog.Exchanges)
		p.readRecords()
		p.endRecords()
		p.readBindings(len(p.sources), p.takeBinding)
		return p.finish() == nil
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
