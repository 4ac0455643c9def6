package meta

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
)

// fixture is a state with nodes 1 to n, named n1 and so on, in racks r0 to r2.
type fixture struct {
	*State
	t testing.TB
}

func nodeOf(id int) Node {
	return Node{ID: ident.Node(id), Name: fmt.Sprint("n", id), Rack: fmt.Sprint("r", id%3), Addr: fmt.Sprint("a", id), Boot: 1, Versions: version.Supported}
}

func newFixture(t testing.TB, nodes int) fixture {
	f := fixture{Bootstrap(7, nodeOf(1), User{Name: "admin"}), t}
	for id := 2; id <= nodes; id++ {
		f.ok(Join{Node: nodeOf(id)})
	}
	return f
}

func (f fixture) from(o Origin, c Command) Outcome {
	f.t.Helper()
	out, err := f.Apply(Entry{Requests: []Request{{o, must(EncodeCommand(c))}}})
	if err != nil {
		f.t.Fatal(err)
	}
	return out[0]
}

func (f fixture) ok(c Command) Result {
	f.t.Helper()
	out := f.from(Origin{}, c)
	if out.Err != nil {
		f.t.Fatalf("%+v: %v", c, out.Err)
	}
	return out.Result
}

func (f fixture) refused(c Command, kind ErrorKind, words string) {
	f.t.Helper()
	before := f.Snapshot()
	if err := f.from(Origin{}, c).Err; err == nil || err.Kind != kind || !strings.Contains(err.Text, words) {
		f.t.Errorf("%+v: got %v, want kind %d and %q", c, err, kind, words)
	}
	if !bytes.Equal(before, f.Snapshot()) {
		f.t.Errorf("%+v was refused, but changed the state", c)
	}
}

func (f fixture) declare(name string, on ...ident.Node) *Queue {
	f.t.Helper()
	return f.ok(DeclareQueue{VHost: "/", Name: name, Durable: true, InitialMembers: on}).Queue
}

func (f fixture) node(id ident.Node) Node { n, _ := f.Nodes.Get(id); return n }

func named(names ...string) Selection { return Selection{Nodes: names} }

func TestRetirement(t *testing.T) {
	f := newFixture(t, 5)
	q := f.declare("q", 2, 3, 4)
	f.refused(Drain{Selection: named("n9")}, NotFound, "n1, n2")
	f.refused(Drain{Selection: Selection{Racks: []string{"r7"}}}, NotFound, "r0, r1, r2")
	f.refused(Drain{Selection: named("n2", "n3", "n4")}, Unsafe, "add 1 more")
	f.refused(Remove{Selection: named("n2")}, Unsafe, "drover drain n2")
	if !f.ok(Drain{Selection: named("n2")}).Changed || f.ok(Drain{Selection: named("n2")}).Changed || len(f.Audit.All()) != 1 {
		t.Error("a repeated drain must succeed and change nothing")
	}

	f.ok(Place{Placements: []Placement{{Group: q.Group, Generation: 1, Desired: []ident.Node{5, 3, 4}}}})
	f.ok(Place{Placements: []Placement{{Group: q.Group, Generation: 1, Desired: []ident.Node{2, 3, 4}}}}) // stale
	f.ok(Place{Placements: []Placement{{Group: q.Group, Generation: 2, Desired: []ident.Node{1, 3, 4}}}})
	f.ok(Settle{[]Settlement{{Group: q.Group, Generation: 2}}}) // stale
	if got := f.Queues.Record(q.Group); got.Generation != 3 || !slices.Equal(got.Leaving, []ident.Node{2, 5}) || f.ok(FinishDrain{Node: 2}).Changed {
		t.Fatalf("%+v", got)
	}
	f.ok(Settle{[]Settlement{{Group: q.Group, Generation: 3}}})
	if !f.ok(FinishDrain{Node: 2}).Changed || f.ok(Place{Placements: []Placement{{Group: q.Group, Generation: 3, Desired: []ident.Node{2, 3, 4}}}}).Changed {
		t.Error("a vacated node must become drained, and then take nothing")
	}

	f.ok(Remove{Selection: named("n2")})
	f.ok(Remove{Selection: named("n2")})
	disk := nodeOf(2)
	disk.ID = 20
	f.ok(Join{Node: disk})
	f.ok(Join{Node: nodeOf(2)})
	if f.node(20).State != Removed || f.node(2).State != Removed {
		t.Errorf("a removed name must stay removed, on any disk: %+v", f.Nodes.All())
	}
}

func TestNameOutlivesItsDisk(t *testing.T) {
	f := newFixture(t, 4)
	f.ok(Drain{Selection: named("n2")})
	disk := nodeOf(2)
	disk.ID, disk.Addr = 20, "elsewhere"
	f.refused(Join{Node: disk}, Refused, "running node at a2")
	f.ok(SetHealth{Node: 2, Down: true})
	f.refused(Join{Node: disk}, Refused, "may only be restarting")
	f.ok(SetHealth{Node: 2, Down: true, Lost: true})
	f.refused(Join{Node: disk, Stray: true}, Refused, "drover admit n2")
	f.ok(Join{Node: disk})
	if !f.node(2).Superseded || f.node(20).State != Draining {
		t.Fatalf("%+v", f.Nodes.All())
	}
	f.ok(Undrain{Selection: named("n2")})
	f.ok(SetHealth{Node: 20, Down: true})
	f.ok(Admit{Selection: named("n2")})
	f.ok(Join{Node: nodeOf(2)})
	if !f.node(2).Open() || !f.node(20).Superseded {
		t.Fatalf("%+v", f.Nodes.All())
	}
}

func TestLateDuplicateUndoesNothing(t *testing.T) {
	f := newFixture(t, 4)
	drain := Origin{Node: 1, Boot: 1, Seq: 10, Floor: 10}
	f.from(drain, Drain{Selection: named("n2")})
	f.from(Origin{Node: 3, Boot: 1, Seq: 1, Floor: 1}, Undrain{Selection: named("n2")})
	if out := f.from(drain, Drain{Selection: named("n2")}); !out.Result.Changed {
		t.Error("a repeat must get the original result")
	}
	f.from(Origin{Node: 1, Boot: 1, Seq: 11, Floor: 11}, PutVHost{Name: "v"})
	f.from(drain, Drain{Selection: named("n2")})
	f.from(Origin{Node: 1, Boot: 2, Seq: 1, Floor: 1}, PutVHost{Name: "w"})
	f.from(drain, Drain{Selection: named("n2")})
	if f.node(2).State != Active || len(f.askers[1].Outcomes) != 1 {
		t.Errorf("%+v, %+v", f.node(2), f.askers[1])
	}
}

func TestQueueTakesItsBindingsAlong(t *testing.T) {
	f := newFixture(t, 3)
	q := f.declare("q", 1, 2, 3)
	for _, name := range []string{"outer", "inner"} {
		f.ok(DeclareExchange{Exchange: Exchange{VHost: "/", Name: name, Type: "fanout", AutoDelete: true}})
	}
	f.ok(Bind{Binding: Binding{VHost: "/", Source: "outer", Destination: "inner", ToExchange: true}})
	f.ok(Bind{Binding: Binding{VHost: "/", Source: "inner", Destination: "q"}})
	f.refused(Bind{Binding: Binding{VHost: "/", Source: "inner", Destination: "none"}}, NotFound, "no queue")
	f.refused(DeleteExchange{VHost: "/", Name: "inner", IfUnused: true}, Precondition, "in use")
	f.refused(DeleteExchange{VHost: "/", Name: "amq.topic"}, Refused, "system")
	if f.VHosts.Bindings(Name{"/", "inner"})[0].Group != q.Group || f.declare("q", 1) != q {
		t.Error("the name must lead to the one declaration")
	}
	f.ok(DeleteQueue{Group: q.Group})
	if f.VHosts.ExchangeCount() != len(standardExchanges) || !f.Deleted(q.Group) || f.Deleted(q.Group+1) || f.declare("q", 1).Group == q.Group {
		t.Errorf("%+v", f.Definitions(true))
	}
}

// sweep is what the controller proposes after a change of policies.
func sweep(s *State, vhost string) ApplyPolicies {
	return ApplyPolicies{vhost, s.SweepVHost(vhost).Next(s.VHosts.Policies(vhost), math.MaxInt, math.MaxInt)}
}

func TestPolicyReachesExistingQueues(t *testing.T) {
	f := newFixture(t, 3)
	a, b := f.declare("a", 1, 2, 3), f.declare("b", 1, 2, 3)
	f.ok(PutPolicy{Policy: Policy{VHost: "/", Name: "short", Pattern: "^a", Definition: amqp.Table{"max-length": int64(5)}}})
	f.ok(sweep(f.State, "/"))
	if got := f.Queues.Record(a.Group); got.Settings.MaxLength.N != 5 || got.Revision <= a.Revision || f.Queues.Record(b.Group) != b {
		t.Errorf("%+v", got)
	}
	f.refused(PutPolicy{Policy: Policy{VHost: "/", Name: "bad", Pattern: "(", Definition: amqp.Table{"max-length": int64(5)}}}, Invalid, "")
	f.ok(DeletePolicy{VHost: "/", Name: "short"})
	if f.ok(sweep(f.State, "/")); f.Queues.Record(a.Group).Settings != a.Settings {
		t.Error("the settings outlived their policy")
	}
}

func TestAnAdministratorWhoCanLogInStays(t *testing.T) {
	f, tags := newFixture(t, 1), []string{"administrator"}
	f.ok(PutUser{User: User{Name: "admin", Tags: tags, PasswordHash: "hash"}})
	f.ok(PutUser{User: User{Name: "by-certificate", Tags: tags}})
	f.refused(PutUser{User: User{Name: "admin", Tags: tags}}, Unsafe, "last administrator who can log in")
	ofNothing := "rabbit_password_hashing_md5:AAAAAPHT/4RDKXcyhi3yHcTlcmI="
	f.refused(PutUser{User: User{Name: "admin", Tags: tags, PasswordHash: ofNothing}}, Unsafe, "last administrator who can log in")
	f.refused(DeleteUser{Name: "admin"}, Unsafe, "last administrator who can log in")
	f.ok(PutUser{User: User{Name: "second", Tags: tags, PasswordHash: "hash"}})
	f.ok(PutUser{User: User{Name: "admin", Tags: tags}})
}

func TestLastAdministratorStays(t *testing.T) {
	f := newFixture(t, 1)
	f.refused(DeleteUser{Name: "admin"}, Unsafe, "last administrator")
	f.refused(PutUser{User: User{Name: "admin"}}, Unsafe, "last administrator")
	f.ok(PutUser{User: User{Name: "ada", Tags: []string{"administrator"}, PasswordHash: "hash"}})
	if f.ok(DeleteUser{Name: "admin"}); len(f.Access().Listed().Permissions) != 0 {
		t.Error("a permission outlived its user")
	}
}

// randomCommand draws from few names, so that commands collide often.
func randomCommand(r *rand.Rand, s *State) Command {
	name := func() string { return string(rune('a' + r.IntN(5))) }
	vhost := []string{"/", "/", "/", "v"}[r.IntN(4)]
	id := func() ident.Node { return ident.Node(1 + r.IntN(9)) }
	sel := named(fmt.Sprint("n", 1+r.IntN(6)))
	q := s.Queues.Records()[r.IntN(s.Queues.records.Len())]
	b := Binding{VHost: vhost, Source: name(), Destination: name(), ToExchange: r.IntN(3) == 0, Key: "\xff" + name()}
	if r.IntN(2) == 0 {
		b.Key, b.Args = "", amqp.Table{"n": int8(1)}
	}
	disk := nodeOf(1 + r.IntN(6))
	disk.ID += ident.Node(6 * r.IntN(2))
	all := []Command{
		DeclareQueue{VHost: vhost, Name: name(), Durable: true, InitialMembers: []ident.Node{id(), id()}},
		DeclareQueue{VHost: vhost, Name: name(), Owner: Owner{id(), 1, 1}, Args: amqp.Table{"x-message-ttl": int32(9)}, InitialMembers: []ident.Node{id()}},
		DeclareExchange{Exchange: Exchange{VHost: vhost, Name: name(), Type: "topic", AutoDelete: r.IntN(2) == 0}},
		DeleteQueue{Group: q.Group}, ExpectSeal{q.Group, r.IntN(2) == 0}, DeleteExchange{VHost: vhost, Name: name()}, Bind{Binding: b}, Bind{Binding: b}, Bind{Binding: b}, Unbind{Binding: b},
		PutVHost{Name: "v"}, DeleteVHost{Name: "v"}, PutUser{User: User{Name: name()}}, DeleteUser{Name: name()},
		PutPermission{Permission: Permission{User: name(), VHost: vhost}}, DeletePermission{User: name(), VHost: vhost},
		SetLimit{Limit: Limit{Tenant{VHost: vhost}, MaxQueues, int64(r.IntN(9))}, Clear: r.IntN(2) == 0},
		PutPolicy{Policy: Policy{VHost: vhost, Name: name(), Pattern: name(), Definition: amqp.Table{"max-length": int64(r.IntN(9))}}},
		PutPolicy{Policy: Policy{VHost: vhost, Name: name(), Pattern: name(), Definition: amqp.Table{"alternate-exchange": name()}}},
		DeletePolicy{VHost: vhost, Name: name()}, sweep(s, vhost), Import{Definitions: *s.Definitions(true)},
		Drain{sel, r.IntN(2) == 0, "x"}, Undrain{sel, "x"}, Remove{sel, "x"}, SetMaintenance{sel, r.IntN(2) == 0, "x"}, SetMoves{Paused: new(r.IntN(2) == 0)},
		Join{Node: disk}, SetHealth{Node: id(), Down: r.IntN(2) == 0, Lost: true}, FinishDrain{Node: id()},
		Place{Placements: []Placement{{Group: q.Group, Generation: q.Generation, Desired: []ident.Node{id(), id()}}}},
		Settle{[]Settlement{{Group: q.Group, Generation: q.Generation}}}, Forestall{Queue: Name{"/", "q"}},
	}
	return all[r.IntN(len(all))]
}

// Under the race detector, this also shows that no command writes what an encoder reads.
func TestAFrozenStateStaysAsItWas(t *testing.T) {
	for seed := range uint64(5) {
		r, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, 6)
		var encoders sync.WaitGroup
		end := make(chan struct{})
		for i := range uint64(300) {
			want, frozen := f.Snapshot(), f.Freeze()
			encoders.Go(func() {
				early := frozen.Encode()
				if <-end; !bytes.Equal(early, want) || !bytes.Equal(frozen.Encode(), want) {
					t.Errorf("seed %d: the state frozen at step %d has changed", seed, i)
				}
			})
			c := randomCommand(r, f.State)
			switch i {
			case 200:
				c = Rewind{EraStart: 1 << 40}
			case 210:
				c = Readmit{Queue: &Queue{Group: 1<<40 - 1, VHost: "/", Name: "back", Desired: f.Queues.Record(ident.MetaGroup).Desired}}
			}
			f.from(Origin{Node: 1, Boot: 1, Seq: i + 3, Floor: i}, c)
		}
		close(end)
		encoders.Wait()
	}
}

// A copy that goes through a snapshot before every command must keep up with
// one that never does: anything that the snapshot forgets shows as a difference.
func TestSnapshotForgetsNothing(t *testing.T) {
	for seed := range uint64(5) {
		r := rand.New(rand.NewPCG(seed, 0))
		plain, restored := newFixture(t, 6), newFixture(t, 6)
		for i := range uint64(600) {
			restored.State = must(Restore(restored.Snapshot()))
			origin, c := Origin{Node: 1, Boot: 1, Seq: i + 3, Floor: i}, randomCommand(r, plain.State)
			a, b := plain.from(origin, c), restored.from(origin, c)
			if !bytes.Equal(Encode(a.Changes), Encode(b.Changes)) || !bytes.Equal(plain.Snapshot(), restored.Snapshot()) {
				t.Fatalf("seed %d, step %d: the copies differ after %+v", seed, i, c)
			}
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	snapshot := newFixture(t, 1).Snapshot()
	wire.NewReader(snapshot).Bytes()[0]++
	if _, err := Restore(snapshot); !errors.Is(err, ErrFormat) {
		t.Errorf("got %v", err)
	}
}

func FuzzRestore(f *testing.F) {
	s, r := newFixture(f, 6), rand.New(rand.NewPCG(1, 0))
	for range 100 {
		s.from(Origin{}, randomCommand(r, s.State))
	}
	f.Add(s.Snapshot())
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := Restore(b); err == nil {
			s.Snapshot()
		}
	})
}

func FuzzCommand(f *testing.F) {
	s, r := newFixture(f, 6), rand.New(rand.NewPCG(1, 0))
	for range 100 {
		c := randomCommand(r, s.State)
		s.from(Origin{}, c)
		f.Add(must(EncodeCommand(c)))
	}
	snapshot := s.Snapshot()
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := DecodeCommand(b); err == nil {
			s := fixture{must(Restore(snapshot)), t}
			s.from(Origin{Node: 1}, c)
			must(Restore(s.Snapshot()))
		}
	})
}

func BenchmarkSnapshot250000(b *testing.B) {
	f := newFixture(b, 1000)
	for i := range ident.Node(250_000) {
		f.declare(fmt.Sprintf("queue-%d", uint64(i)), 1+i%1000, 1+(i+1)%1000, 1+(i+2)%1000)
	}
	snapshot := f.Snapshot()
	b.Run("freeze", func(b *testing.B) {
		for b.Loop() {
			f.Freeze()
		}
	})
	b.Run("make", func(b *testing.B) {
		for b.Loop() {
			f.Snapshot()
		}
		b.ReportMetric(float64(len(snapshot))/1e6, "MB")
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			must(Restore(snapshot))
		}
	})
	parts := partsOf(f.State, 256<<10)
	b.Run("make parts", func(b *testing.B) {
		for b.Loop() {
			partsOf(f.State, 256<<10)
		}
	})
	b.Run("restore parts", func(b *testing.B) {
		for b.Loop() {
			must(restoreParts(parts))
		}
	})
}

func TestDeletedSpansEndAtLivingQueuesAndAtIDsThatWereNeverIssued(t *testing.T) {
	f := newFixture(t, 3)
	var groups []ident.Group
	for i := range 12 {
		if i == 9 {
			f.Groups.NextGroup += 5
		}
		groups = append(groups, f.declare(fmt.Sprint("q", i), 1).Group)
	}
	for _, g := range slices.Concat(groups[:3], groups[4:6], groups[7:]) {
		f.ok(DeleteQueue{Group: g})
	}
	span := func(first, last int) ident.GroupSpan {
		return ident.GroupSpan{From: groups[first], To: groups[last] + 1}
	}
	got := f.DeletedSpans([]ident.Group{ident.MetaGroup, groups[1], groups[2], groups[3], groups[7], groups[8] + 1, groups[10], groups[11] + 1})
	if want := []ident.GroupSpan{span(0, 2), span(7, 8), span(9, 11)}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestABindingIsTheSameWhateverTypesRoutingIgnores(t *testing.T) {
	f := newFixture(t, 3)
	f.declare("q", 1, 2, 3)
	binding := func(v any) Binding {
		return Binding{VHost: "/", Source: "amq.headers", Destination: "q", Args: amqp.Table{"k": v}}
	}
	for _, pair := range [][2]any{{int64(2), 2.0}, {int64(7), time.Unix(7, 0)}, {"abc", []byte("abc")}, {[]byte{0xff}, "\xff"}} {
		f.ok(Bind{Binding: binding(pair[0])})
		if f.ok(Unbind{Binding: binding(pair[1])}); len(f.VHosts.Bindings(Name{"/", "amq.headers"})) > 0 {
			t.Fatalf("an unbind with %#v leaves the binding with %#v", pair[1], pair[0])
		}
	}
}

// An import makes every integer an int64, and a client may use any width.
func TestABindingIsTheSameWhateverTheWidthOfItsNumbers(t *testing.T) {
	f := newFixture(t, 3)
	f.declare("q", 1, 2, 3)
	binding := func(n, fraction any) Binding {
		return Binding{VHost: "/", Source: "amq.headers", Destination: "q", Args: amqp.Table{"n": n, "deep": amqp.Table{"list": []any{n, fraction}}}}
	}
	imported := binding(int64(5), 0.5)
	f.ok(Bind{Binding: imported})
	if f.ok(Bind{Binding: binding(int32(5), float32(0.5))}).Changed {
		t.Error("it is bound twice")
	}
	// Routing tables tell bindings apart by their bytes.
	routes := f.from(Origin{}, Unbind{Binding: binding(int8(5), 0.5)}).Changes.Routes
	if len(routes) != 1 || !reflect.DeepEqual(routes[0].Binding.Args, imported.Args) || len(f.VHosts.Bindings(Name{"/", "amq.headers"})) > 0 {
		t.Errorf("the unbind changes %+v", routes)
	}
}
