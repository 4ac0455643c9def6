package trust

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

const (
	queue, otherQueue ident.Group = 7, 8
	dead              ident.Node  = 2
)

// store is a disk whose every write is synced at once. To copy it is to take a snapshot.
type store struct {
	record, addendum []byte
	position         uint64
}

func (s *store) at(key string) *[]byte {
	if key == addendumKey {
		return &s.addendum
	}
	return &s.record
}

func (s *store) Get(key string) []byte { return *s.at(key) }
func (s *store) Position() uint64      { return s.position }

func (s *store) PutCounted(key string, value []byte) {
	*s.at(key) = value
	s.position++
}

type memory map[ident.Node]ident.Mark

func (m memory) Load(n ident.Node) ident.Mark        { return m[n] }
func (m memory) Store(n ident.Node, mark ident.Mark) { m[n] = mark }

// node has a replica of queue. Its first run is registered, and has made a promise.
type node struct {
	*testing.T
	*Disk
	store      store
	memory     memory
	options    Start
	registered Registration
}

func newNode(t *testing.T) *node {
	n := &node{T: t, memory: memory{}}
	n.restart()
	n.promise()
	return n
}

// begin is as far as a start gets if it fails before it can send anything.
func (n *node) begin() {
	n.options.Memory = n.memory
	n.options.Random++
	var err error
	if n.Disk, err = Begin(&n.store, n.options); err != nil {
		n.Fatal(err)
	}
}

// restart begins a run, takes the verdict and registers it.
func (n *node) restart() Doubt {
	n.begin()
	doubt := n.Judge(n.registered, maps.All(map[ident.Group]ident.Boot{queue: 0}))
	n.Synced()
	n.registered = Registration{Boot: n.Boot()}
	return doubt
}

func (n *node) promise() {
	n.store.position++
	n.Synced()
}

func (n *node) suspend() {
	n.registered.Suspensions = []Suspension{{Node: dead, Position: n.store.position}}
}

func (n *node) reboot() { clear(n.memory) }

// losePromise takes the disk back to before a promise.
func (n *node) losePromise() {
	old := n.store
	n.promise()
	n.store = old
}

// loseRun takes the disk back to an orderly stop, after which another run has registered.
func (n *node) loseRun() {
	n.Stop()
	old := n.store
	n.restart()
	n.store = old
}

func (n *node) expect(g ident.Group, want Level) {
	n.Helper()
	if got := n.Of(g).Level; got != want {
		n.Errorf("group %d has level %d, not %d", g, got, want)
	}
}

var events = map[string]struct {
	happen          func(*node)
	queue, metadata Level
	excuses         bool
}{
	"a kill":                   {func(*node) {}, Sound, Sound, false},
	"an orderly reboot":        {func(n *node) { n.Stop(); n.reboot() }, Sound, Doubted, false},
	"a power cut":              {(*node).reboot, Doubted, Doubted, false},
	"a cut beside a dead node": {func(n *node) { n.suspend(); n.promise(); n.reboot() }, Doubted, Doubted, true},
	"a cut on a trusted disk":  {func(n *node) { n.options.NeverRollsBack = true; n.reboot() }, Sound, Sound, false},
	"an old disk":              {(*node).losePromise, Old, Old, false},
	"an old disk and a reboot": {func(n *node) { n.losePromise(); n.reboot() }, Doubted, Doubted, false},
	"a disk from a run before": {func(n *node) { n.loseRun(); n.reboot() }, Old, Doubted, false},
	"a disk from before a suspension": {func(n *node) {
		old := n.store
		n.promise()
		n.suspend()
		n.store = old
		n.reboot()
	}, Old, Doubted, false},
	"a kill after a rewind":            {func(n *node) { n.registered.Rewound = true }, Doubted, Sound, false},
	"a rewind beside a trusted disk":   {func(n *node) { n.options.NeverRollsBack, n.registered.Rewound = true, true }, Sound, Sound, false},
	"an orderly reboot after a rewind": {func(n *node) { n.suspend(); n.registered.Rewound = true; n.Stop(); n.reboot() }, Doubted, Doubted, false},
}

func TestFailedStartsChangeNoVerdict(t *testing.T) {
	for name, e := range events {
		t.Run(name, func(t *testing.T) {
			for _, failures := range []int{0, 1, 2, 300} {
				n := newNode(t)
				e.happen(n)
				for i := range failures {
					if n.begin(); i%2 == 1 {
						n.Synced() // This one got a little further.
					}
				}
				if excuses := len(n.restart().Excused) > 0; excuses != e.excuses {
					t.Errorf("after %d failed starts it excuses a node: %v", failures, excuses)
				}
				n.expect(queue, e.queue)
				n.expect(ident.MetaGroup, e.metadata)
				if len(n.store.record) > 100 {
					t.Errorf("the record has grown to %d bytes", len(n.store.record))
				}
			}
		})
	}
}

func TestAPowerCutDuringFailedStartsCastsNoDoubtOnQueues(t *testing.T) {
	n := newNode(t)
	for range 300 {
		n.begin()
		n.reboot()
	}
	n.restart()
	n.expect(queue, Sound)
}

func TestADoubtOutlastsAnyRestartUntilItIsCleared(t *testing.T) {
	n := newNode(t)
	n.reboot()
	n.restart()
	n.Stop()
	n.restart()
	n.expect(queue, Doubted)
	if n.Clear(queue); !n.Flush() || n.Flush() {
		t.Error("the end of a doubt is not written exactly once")
	}
	n.restart()
	n.expect(queue, Sound)
}

func TestAVerdictAfterAHoleExcusesNobody(t *testing.T) {
	n := newNode(t)
	n.suspend()
	n.options.Holed = true
	n.begin()
	n.options.Holed = false
	if doubt := n.restart(); doubt.Level != Old || len(doubt.Excused) > 0 {
		t.Fatalf("the verdict is %+v", doubt)
	}
}

func TestADiskWhoseRecordWasInAHoleIsNotNew(t *testing.T) {
	n := newNode(t)
	n.store.record, n.options.Holed = nil, true
	n.restart()
	n.Created(otherQueue, 0) // The hole may have held all of an earlier replica, with its promises.
	n.expect(otherQueue, Old)
	if n.IsNew() {
		t.Error("the disk counts as new")
	}
}

func TestASecondDoubtExcusesOnlyWhomBothDo(t *testing.T) {
	n := newNode(t)
	n.Add(queue, Doubt{Old, []ident.Node{1, 3}})
	n.Add(queue, Doubt{})
	n.Add(queue, Doubt{Doubted, []ident.Node{3, 4}})
	if got := n.Of(queue); got.Level != Old || !slices.Equal(got.Excused, []ident.Node{3}) {
		t.Fatalf("got %+v", got)
	}
}

func TestALateProofConfirmsOnlyTheDoubtsThatRemain(t *testing.T) {
	n := newNode(t)
	held, lost := n.Mark(), n.Mark()
	lost.Position++
	n.losePromise()
	n.reboot()
	n.restart()
	n.Clear(queue)
	if !n.Shown(0, held) {
		t.Error("a mark that the disk holds ends the run")
	}
	n.expect(ident.MetaGroup, Doubted)
	if !n.Shown(0, lost) {
		t.Error("a loss that was doubted already ends the run")
	}
	n.expect(queue, Sound)
	n.expect(ident.MetaGroup, Old)
	n.Created(otherQueue, 0)
	n.expect(otherQueue, Old)
}

func TestARunThatIsShownItsFutureEndsAndTheNextOutranksIt(t *testing.T) {
	const later = ident.Boot(9 << 32)
	for _, c := range []struct {
		mark ident.Mark
		// judged says that the run which is shown has had its verdict, and registered that the later run had registered.
		judged, registered bool
		want               Level
	}{
		{ident.Mark{}, true, false, Old},
		{ident.Mark{Since: later}, false, false, Old},
		{ident.Mark{Since: later}, true, true, Old},
		{ident.Mark{Since: later}, true, false, Doubted},
	} {
		n := newNode(t)
		if !c.judged {
			n.begin()
		}
		if c.registered {
			n.registered.Boot = later
		}
		if n.Shown(later-c.mark.Since, c.mark) {
			t.Fatal("the run goes on")
		}
		n.restart()
		n.expect(queue, c.want)
		n.expect(ident.MetaGroup, Old)
		if !n.Shown(later, ident.Mark{Since: later, Position: 100}) {
			t.Error("the next run ends too")
		}
	}
}

func TestANewReplicaIsDoubtedOnlyIfItMayHaveBeenHereBefore(t *testing.T) {
	n := newNode(t)
	before := n.Boot()
	n.reboot()
	n.restart()
	after := n.Boot()
	n.restart()
	for g, c := range map[ident.Group]struct {
		addedIn ident.Boot
		want    Level
	}{10: {before, Doubted}, 11: {after, Sound}, 12: {n.Boot(), Sound}} {
		n.Created(g, c.addedIn)
		n.expect(g, c.want)
	}
}

func TestTheRecordSurvivesEncoding(t *testing.T) {
	r := record{
		boot: 9, stopped: true, outrunBy: 10, since: 8, before: ident.Mark{Since: 3, Position: 4},
		judged: verdict{5, 6, 7}, unjudged: Doubted, gap: gap{2, Old}, diverged: map[ident.Group]bool{5: true},
		doubts: map[ident.Group]Doubt{2: {Doubted, nil}, 3: {Doubted, nil}, 4: {Doubted, []ident.Node{dead}}, 5: {Old, nil}},
	}
	b := r.encode()
	if got, err := decodeRecord(b); err != nil || !reflect.DeepEqual(got, r) {
		t.Errorf("%+v became %+v, %v", r, got, err)
	}
	if _, err := decodeRecord(b[:len(b)-1]); err == nil {
		t.Error("a short record was read")
	}
}

// The other machine remembers a run that the disk has forgotten, and that nobody else heard of.
func TestARestoredDiskThatHasCaughtUpIsNotOldOnAnotherMachine(t *testing.T) {
	n := newNode(t)
	backup, here, there := n.store, n.memory, memory{}
	n.promise()
	n.memory = there
	for range 3 {
		n.reboot()
		n.begin()
		n.Synced()
	}
	n.store, n.memory = backup, here
	n.restart()
	n.expect(ident.MetaGroup, Old)
	n.Clear(ident.MetaGroup)
	n.Clear(queue)
	n.Flush()

	n.memory = there
	n.restart()
	n.expect(ident.MetaGroup, Doubted)
	n.expect(queue, Doubted)
}

// A node on an old disk is sent thousands of copies, while thousands of others end their doubts.
func TestANewCopyDoesNotWriteAllOtherDoubts(t *testing.T) {
	const groups = 2000
	for _, mayBeOutdated := range []bool{false, true} {
		n, rewrites := newNode(t), 0
		n.options.MayBeOutdated = mayBeOutdated
		n.losePromise()
		n.restart()
		for g := ident.Group(100); g < 100+3*groups; g += 3 {
			before := string(n.store.record)
			n.Created(g, 0)
			n.Created(g+1, 0)
			n.Clear(g + 1)
			n.Created(g+2, n.Boot())
			if string(n.store.record) != before {
				rewrites++
			}
			if mayBeOutdated && len(n.store.addendum) > 0 {
				t.Fatal("an older release would miss a doubt")
			}
		}
		if !mayBeOutdated && rewrites > groups/50 {
			t.Errorf("the record was written %d times", rewrites)
		}
		n.begin()
		for g := ident.Group(100); g < 100+3*groups; g += 3 {
			n.expect(g, Old)
			n.expect(g+2, Sound)
		}
	}
}

func TestANewCopyInheritsNothingFromOneThatWasErased(t *testing.T) {
	for _, isNewMember := range []bool{false, true} {
		n := newNode(t)
		n.losePromise()
		n.restart()
		n.SetDiverged(queue)
		n.Clear(queue)
		if isNewMember {
			n.Created(queue, n.Boot())
		} else {
			n.Created(queue, 0)
		}
		if n.begin(); n.Diverged(queue) || (n.Of(queue).Level == Sound) != isNewMember {
			t.Errorf("diverged %v, level %d", n.Diverged(queue), n.Of(queue).Level)
		}
	}
}

func TestDoubtsThatAreAddedOneByOneAreKeptWithoutWritingAllOthers(t *testing.T) {
	const groups = 5000
	n, doubt, rewrites := newNode(t), Doubt{Level: Doubted, Excused: []ident.Node{dead}}, 0
	for g := range ident.Group(groups) {
		before := len(n.store.record)
		if n.AddToAll([]ident.Group{100 + g}, doubt); len(n.store.record) != before {
			rewrites++
		}
		if g%97 != 0 {
			continue
		}
		if read, err := Resume(&n.store, n.options); err != nil || !reflect.DeepEqual(read.doubts, n.doubts) {
			t.Fatalf("the store has %d of %d doubts: %v", read.Doubts(), n.Doubts(), err)
		}
	}
	if rewrites > groups/50 {
		t.Errorf("the record was written %d times", rewrites)
	}
	n.Clear(99 + groups)
	n.Flush()
	if read, _ := Resume(&n.store, n.options); read.Of(99+groups).Level != Sound {
		t.Error("a doubt that was cleared has come back")
	}
}
