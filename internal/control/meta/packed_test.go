package meta

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
)

// fillAtRandom sets every field that v has, so a field that is added later is checked too.
func fillAtRandom(r *rand.Rand, v reflect.Value) {
	if v.Type() == reflect.TypeFor[queue.Work]() {
		var rules queue.WorkRules
		fillAtRandom(r, reflect.ValueOf(&rules).Elem())
		rules.Retry.MinMillis, rules.Retry.MaxMillis = r.Int64N(queue.DelayMillisMax), r.Int64N(queue.DelayMillisMax)
		v.Set(reflect.ValueOf(queue.WorkOf(rules)))
		return
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(r.IntN(2) == 0)
	case reflect.String:
		v.SetString(fmt.Sprint(r.Uint32()))
	case reflect.Map:
		v.Set(reflect.ValueOf(amqp.Table{"n": r.Int64N(3)}))
	case reflect.Struct:
		for i := range v.NumField() {
			fillAtRandom(r, v.Field(i))
		}
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			fillAtRandom(r, v.Index(i))
		}
	default:
		if v.CanInt() {
			v.SetInt(int64(r.Uint64()))
		} else {
			v.SetUint(r.Uint64())
		}
	}
}

func TestPackingKeepsEveryFieldOfRecordsAndBindings(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	var records Records
	var want []*Queue
	var wantBindings []Binding
	bindings := bindingSet{source: Name{"/", "x"}}
	for i := range uint64(100) {
		q, b := new(Queue), new(Binding)
		fillAtRandom(r, reflect.ValueOf(q).Elem())
		fillAtRandom(r, reflect.ValueOf(b).Elem())
		if b.VHost, b.Source = "/", "x"; i%2 == 0 {
			b.Group, b.Destination = q.Group, q.Name
		}
		if i%3 > 0 { // It is kept flat.
			q.Owner = Owner{}
		}
		records.Put(q)
		want = append(want, q)
		bindings.Put(i, b)
		wantBindings = append(wantBindings, *b)
	}
	slices.SortFunc(want, func(a, b *Queue) int { return cmp.Compare(a.Group, b.Group) })
	for _, isTerse := range []bool{false, true} {
		p := newPacker(&records, isTerse)
		in := wire.NewReader(p.appendBindings(p.appendRecords(nil, records.IDs()), &bindings))
		gotRecords, gotBindings := unpack(in, []Exchange{{VHost: "/", Name: "x"}})
		if in.Err() != nil || !reflect.DeepEqual(gotRecords, want) || !reflect.DeepEqual(gotBindings, wantBindings) {
			t.Errorf("terse %v: they came back changed (%v)", isTerse, in.Err())
		}
	}
}

// groupedAndBound has queues in a few placement groups, whose names and keys are of many shapes.
func groupedAndBound(t *testing.T, count int, name func(i int) string) fixture {
	f := newFixture(t, 5)
	for i := range count {
		declare := Request{Command: must(EncodeCommand(declarationOn(name(i), ident.Node(1+i%3), 4, 5)))}
		must(f.Apply(Entry{GroupSizeMax: 64, Requests: []Request{declare}}))
		f.ok(Bind{Binding: Binding{VHost: "/", Source: "amq.direct", Destination: name(i), Key: []string{name(i), "", name(i / 2), name(i)}[i%4]}})
	}
	return f
}

func TestTerseNamesAndKeysComeBackWhateverTheyShare(t *testing.T) {
	f := groupedAndBound(t, 255, func(i int) string {
		return []string{strings.Repeat("n", 1+i), strings.Repeat("n", 254) + string(rune('a'+i%26)), fmt.Sprint(i)}[i%3]
	})
	for _, bytes := range []int{1, 300, 1 << 20} {
		checkParts(t, f.State, bytes)
	}
}

func TestAMemberAndItsBindingTakeFewBytesBeyondWhatIsNewInTheirNames(t *testing.T) {
	const count = 2000
	f := groupedAndBound(t, count, func(i int) string { return fmt.Sprintf("tenant.%06d", i) })
	if bytes := len(slices.Concat(partsOf(f.State, 256<<10)...)); bytes > 24*count {
		t.Errorf("%d queues take %d bytes", count, bytes)
	}
}

// The release before reads what the metadata's leader sends it.
func TestMembersAreTerseOnlyFromTheSeventhVersionOn(t *testing.T) {
	f := groupedAndBound(t, 30, func(i int) string { return fmt.Sprint("q", i) })
	for _, active := range []version.Number{version.Sixth, version.Seventh} {
		f.Upgrade.Active = active
		for id, g := range f.Queues.groups {
			packed := f.Queues.PackMembers(id, f.Upgrade)
			members := must(UnpackMembers(packed))
			if isTerse := packed[0] == terseMark; isTerse != (active == version.Seventh) || members.Checksum() != g.Checksum() {
				t.Errorf("under version %d, group %d is packed wrongly", active, id)
			}
		}
	}
}

// Equal states must give equal parts, and which keys a pool has depends on the process.
func TestAPlacingThatAPoolHasTwiceIsWrittenOnce(t *testing.T) {
	f := groupedAndBound(t, 30, func(i int) string { return fmt.Sprint("q", i) })
	want, records := partsOf(f.State, 1<<20), &f.Queues.records
	last := slices.Max(records.IDs())
	item, _ := records.slots.Get(last)
	twin := slot{item.Value.profile, item.Value.placing + 1}
	records.placings.users.Put(twin.placing, 1, bytes.Clone(records.placings.get(item.Value.placing)))
	records.slots.Put(last, twin, bytes.Clone(item.Bytes))
	if !reflect.DeepEqual(partsOf(f.State, 1<<20), want) {
		t.Error("the parts differ")
	}
}

// The state goes through a snapshot of each format, and its catalog must be the same to any node that asks.
func TestSnapshotsAndCatalogsArePackedOnlyFromTheThirdVersionOn(t *testing.T) {
	r, f := rand.New(rand.NewPCG(2, 0)), newOlderFixture(t)
	for range 600 {
		f.from(Origin{}, randomCommand(r, f.State))
	}
	want := Encode(f.Definitions(true))
	for _, active := range []version.Number{version.Second, version.Third} {
		f.Upgrade.Active = active
		snapshot := f.Snapshot()
		if inFull := must(f.Queues.Record(ident.MetaGroup).MarshalBinary()); bytes.Contains(snapshot, inFull) != (active == version.Second) {
			t.Errorf("under version %d, the snapshot has the wrong format", active)
		}
		f.State = must(Restore(snapshot))
		var sent Definitions
		if err := Decode(Encode(f.PackDefinitions(true)()), &sent); err != nil || (sent.Packed == nil) != (active == version.Second) {
			t.Fatalf("under version %d, the catalog has %d packed bytes (%v)", active, len(sent.Packed), err)
		}
		if err := sent.Unpack(); err != nil || !bytes.Equal(Encode(sent), want) {
			t.Errorf("under version %d, the catalog has changed (%v)", active, err)
		}
	}
}

func TestACutOrDamagedSnapshotCausesNoPanic(t *testing.T) {
	r, f := rand.New(rand.NewPCG(3, 0)), newFixture(t, 6)
	f.declareBound(20)
	snapshot := f.Snapshot()
	rest := wire.NewReader(snapshot)
	rest.Bytes()
	for at := len(snapshot) - rest.Len(); at < len(snapshot); at++ {
		if _, err := Restore(snapshot[:at]); err == nil {
			t.Errorf("%d of %d bytes were taken for a snapshot", at, len(snapshot))
		}
		damaged := slices.Clone(snapshot)
		damaged[at] = byte(r.Uint32())
		if s, err := Restore(damaged); err == nil { // It is the log's checksums that find most damage.
			s.Snapshot()
		}
	}
}

// declareBound declares queues with a binding each. A name and its key have 80 bytes together.
func (f fixture) declareBound(count int) {
	for i := range count {
		name := fmt.Sprintf("%040d", i)
		f.ok(DeclareQueue{VHost: "/", Name: name, Durable: true, Args: amqp.Table{"x-queue-type": "quorum", "x-message-ttl": i % 7}, InitialMembers: []ident.Node{1, 2, 3}})
		f.ok(Bind{Binding: Binding{VHost: "/", Source: "amq.direct", Destination: name, Key: name}})
	}
}

func TestAMillionBoundQueuesFitInTheCatalog(t *testing.T) {
	const sample = 1000
	f := newFixture(t, 3)
	empty := f.VHosts.weight
	f.declareBound(sample)
	if bytes := (f.VHosts.snapshotWeight(f.VHosts.weight) - f.VHosts.snapshotWeight(empty)) * 1_000_000 / sample; bytes > snapshotBytesMax {
		t.Errorf("a million would weigh %d MiB", bytes>>20)
	}
	const catalogBytesMax = 32 << 30 / 4 // on the smallest cluster of machines with 32 GiB
	if bytes := (f.VHosts.weight.bytes(3, version.Sixth) - empty.bytes(3, version.Sixth)) * 1_000_000 / sample; bytes > catalogBytesMax {
		t.Errorf("a million would be charged %d MiB of memory", bytes>>20)
	}
	if restored := must(Restore(f.Snapshot())); restored.VHosts.weight != f.VHosts.weight {
		t.Errorf("the catalog weighs %+v, and %+v after a snapshot", f.VHosts.weight, restored.VHosts.weight)
	}
	for _, q := range f.Queues.Records()[1:] {
		f.ok(DeleteQueue{Group: q.Group})
	}
	if f.VHosts.weight != empty || len(f.VHosts.vhosts["/"].arguments) > 0 {
		t.Errorf("the catalog weighs %+v without its queues, and weighed %+v", f.VHosts.weight, empty)
	}
}

func TestADeclarePastTheLimitOnQueuesIsRefused(t *testing.T) {
	f := newFixture(t, 3)
	f.ok(PutVHost{Name: "other"})
	v, declare := f.VHosts.vhosts["/"], func(vhost, name string) Command {
		return DeclareQueue{VHost: vhost, Name: name, Durable: true, InitialMembers: []ident.Node{1, 2, 3}}
	}
	counted := new(Queue)
	for i := range ident.Group(queuesMax - 1) { // These are only counted.
		v.queues.Add(1<<50 + i)
		f.Queues.records.slots.Add(1<<50 + i)
		f.Queues.records.whole.Put(1<<50+i, counted)
	}
	f.ok(declare("/", "last"))
	f.refused(declare("/", "one more"), Precondition, "the cluster has 1200000 queues, 1200000 of them in vhost '/', and is limited to 1200000")
	f.ok(declare("/", "last"))
	f.ok(declare("other", "in the margin"))
}
