package cold

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const testFileBlocks = 4

var testName = Name{Group: 7, Replica: 1}

// rig is one replica on a disk that can lose power. Its state is a set of live
// addresses, and the byte at each address is a function of the address.
type rig struct {
	*testing.T
	*virtual.World
	disk   *memdisk.Disk
	loop   *virtual.Loop
	log    *wal.Log
	stream *wal.Stream
	store  *Store
	space  *Space

	live         Set
	end          uint64 // the first address that was never used
	noRoom       bool
	writtenBytes int64 // as reported
	damage       Set   // all that was reported
}

func newRig(t *testing.T, seed uint64) *rig {
	r := &rig{T: t, World: virtual.NewWorld(seed), disk: memdisk.New()}
	r.start()
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) openStore() {
	var err error
	r.loop = r.NewLoop()
	r.log, err = wal.Open(r.disk, r.loop, wal.Options{SegmentBytes: 64 << 10, CacheBytes: 8 << 10})
	r.must(err)
	r.store = New(r.disk, r.loop, r.log, Options{
		FileBlocks: testFileBlocks,
		HasRoom:    func(int64) bool { return !r.noRoom },
		OnWritten:  func(bytes int64) { r.writtenBytes += bytes },
		OnDamage:   func(_ Name, blocks Set, _ error) { r.damage = r.damage.Union(blocks) },
	})
}

func (r *rig) start() {
	r.openStore()
	r.space, r.live, r.end = r.store.Space(testName), nil, 0
	if len(r.log.Streams()) == 0 {
		r.stream = r.log.Create(testName.Group, testName.Replica)
		r.stream.Install(wal.Snapshot{Checkpoint: wal.Checkpoint{Index: 1, Term: 1, State: r.state(Manifest{})}}, raftpb.HardState{})
	}
	r.stream = r.log.Streams()[0]
	c, err := r.stream.ReadCheckpoint()
	r.must(err)
	state := wire.NewReader(c.State)
	r.end, r.live = state.Uint(), readSet(state)
	r.space.Open(r, ReadManifest(state))
	r.must(state.Err())
	r.store.Sweep(holdsNone)
}

func holdsNone(Name) bool { return false }

func (r *rig) crash() {
	r.loop.Kill()
	r.disk.Intercept(nil)
	r.disk.Crash(r.Rand())
}

func (r *rig) state(m Manifest) []byte { return m.Append(r.live.append(wire.Uint(nil, r.end))) }

func (r *rig) Fetch(indexes []uint64, maxBytes int, done func([][]byte, error)) {
	r.stream.Fetch(indexes, maxBytes, done)
}

func (r *rig) HasHoles() bool { return r.stream.HasHoles() }

func (r *rig) IsHole(index uint64) bool { return r.stream.IsHole(index) }
func (r *rig) Spilled(int64)            {}
func (r *rig) Filled(int64)             {}
func (r *rig) Holed()                   {}

func content(e Extent) []byte {
	b := make([]byte, e.Len())
	for i := range b {
		address := e.From + uint64(i)
		b[i] = byte(address%251) + 1
	}
	return b
}

// spill logs the content of some new blocks in two entries, and spills them.
func (r *rig) spill(blocks uint64) Extent {
	e := Extent{r.end, r.end + blocks*BlockBytes}
	data := content(e)
	s := &Spill{Address: e.From, Head: data[:10]}
	for _, part := range [][]byte{data[10:500], data[500:]} {
		index := r.stream.LastIndex() + 1
		r.stream.Append(raftpb.HardState{Term: 1, Commit: index}, []raftpb.Entry{{Index: index, Term: 1, Data: append([]byte("op:"), part...)}})
		s.Add(Piece{index, Extent{3, 3 + uint64(len(part))}})
	}
	r.space.Spill(s)
	r.live, r.end = r.live.Union(Set{e}), e.To
	return e
}

func (r *rig) checkpoint() {
	all := r.space.Manifest()
	kept := all.Trim(r.live)
	index := r.stream.LastIndex()
	r.stream.Checkpoint(wal.Checkpoint{Index: index, Term: 1, State: r.state(kept), Live: kept.WithEntries(nil)}, index+1)
	r.space.Release(all, kept)
}

// install takes another replica's later state, which needs some blocks.
func (r *rig) install(theirs Manifest) {
	r.live = theirs.Stored.Union(theirs.Missing)
	for _, s := range theirs.Pending {
		r.live = r.live.Union(Set{s.Blocks()})
	}
	r.end = max(r.end, r.live[len(r.live)-1].To)
	local := r.space.Localize(theirs)
	c := wal.Checkpoint{Index: r.stream.LastIndex() + 1, Term: 1, State: r.state(local), Live: local.WithEntries(nil)}
	r.stream.Install(wal.Snapshot{Checkpoint: c}, raftpb.HardState{Term: 1})
	r.space.Open(r, local)
}

// fill supplies blocks that must be holes.
func (r *rig) fill(e Extent) {
	r.space.Fill(e.From, content(e), func(filled bool) {
		if !filled {
			r.Errorf("%v was not filled", e)
		}
	})
}

func (r *rig) consume(e Extent) {
	r.live = r.live.Minus(Set{e})
	r.checkpoint()
}

func (r *rig) settle() { r.RunFor(3 * retryAfter) }

func (r *rig) read(e Extent) (data []byte, err error) {
	finished := false
	r.space.Read(e, func(d []byte, readErr error) { data, err, finished = d, readErr, true })
	r.RunUntil(time.Second, func() bool { return finished })
	return data, err
}

func (r *rig) mustRead(set Set) {
	r.Helper()
	for _, e := range set {
		for e.From < e.To {
			data, err := r.read(e)
			r.must(err)
			if !bytes.Equal(data, content(Extent{e.From, e.From + uint64(len(data))})) {
				r.Fatalf("wrong bytes at %d", e.From)
			}
			e.From += uint64(len(data))
		}
	}
}

// onDisk returns the blocks of which the files hold any byte.
func (r *rig) onDisk() (held Set) {
	r.Helper()
	found, err := r.store.files.list()
	r.must(err)
	for _, e := range found[testName] {
		for at := e.From; at < e.To; at += BlockBytes {
			block := make([]byte, diskBlockBytes)
			r.store.files.readFile(testName, at, block, anywhere, new(reading))
			if slices.Max(block) != 0 {
				held = held.Union(Set{{at, at + BlockBytes}})
			}
		}
	}
	return held
}

func (r *rig) mustHoldOnly(want Set) {
	r.Helper()
	if got := r.onDisk(); !slices.Equal(got, want) {
		r.Fatalf("the files hold %v, and should hold %v", got, want)
	}
}

func blocks(from, to uint64) Extent { return Extent{from * BlockBytes, to * BlockBytes} }

func (r *rig) scribble(block uint64) {
	f, err := r.disk.Open(r.store.files.path(testName, block*BlockBytes))
	r.must(err)
	_, err = f.WriteAt([]byte{0}, r.store.files.offset(block*BlockBytes)+100)
	r.must(err)
}

func TestSetsAgreeWithBitmaps(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 1))
	setOfBits := func(bits uint32) Set {
		var extents []Extent
		for i := range uint64(32) {
			if bits&(1<<i) != 0 {
				extents = append(extents, Extent{i, i + 1})
			}
		}
		return SetOf(extents...)
	}
	for range 5000 {
		x, y := rnd.Uint32()|rnd.Uint32(), rnd.Uint32()
		a, b := setOfBits(x), setOfBits(y)
		if !slices.Equal(a.Union(b), setOfBits(x|y)) || !slices.Equal(a.Minus(b), setOfBits(x&^y)) || !slices.Equal(a.Intersect(b), setOfBits(x&y)) {
			t.Fatalf("%v and %v", a, b)
		}
	}
}

func TestASpillIsReadFromTheLogUntilItIsWritten(t *testing.T) {
	r := newRig(t, 1)
	r.noRoom = true
	r.spill(6)
	r.checkpoint()
	r.settle()
	r.crash()
	r.start()
	r.mustRead(Set{{5, 600}, {9000, 6 * BlockBytes}})
	r.mustHoldOnly(nil)

	r.noRoom = false
	r.settle()
	r.checkpoint()
	if r.mustRead(r.live); r.stream.Bytes() > 100 {
		t.Errorf("the log still holds %d bytes", r.stream.Bytes())
	}
}

func TestSpaceReturnsBlockByBlock(t *testing.T) {
	r := newRig(t, 1)
	r.spill(14)
	r.settle()
	r.consume(blocks(0, 5))
	r.consume(blocks(6, 13))
	r.settle()
	r.mustHoldOnly(Set{blocks(5, 6), blocks(13, 14)})
	if names, _ := r.disk.List(Directory); len(names) != 2 {
		t.Errorf("two blocks take the files %v", names)
	}
}

func TestASpillOutlivesThePendingOneThatItCopies(t *testing.T) {
	r := newRig(t, 1)
	r.noRoom = true
	first := r.spill(2)
	second := &Spill{Address: r.end, Pieces: PiecesOf(Piece{0, Extent{20, 5000}})}
	r.space.Spill(second)
	r.live = Set{second.Blocks()}
	r.consume(first)
	r.noRoom = false
	r.settle()
	r.mustHoldOnly(r.live)
	if got, _ := r.read(Extent{r.end, r.end + 4980}); !bytes.Equal(got, content(Extent{20, 5000})) {
		t.Error("the copy differs")
	}
}

// Each seed cuts the power at another call to the disk, in a story with every kind of write.
func TestPowerFailsAtEveryCall(t *testing.T) {
	for calls := 0; ; calls++ {
		r := newRig(t, uint64(calls))
		r.settle()
		left := calls
		r.disk.Intercept(func(memdisk.Op, string) error {
			if left--; left < 0 {
				return syscall.EIO
			}
			return nil
		})
		r.install(Manifest{Stored: Set{blocks(0, 8)}})
		for step := uint64(0); step < 6 && left >= 0; step++ {
			r.spill(3)
			r.space.Fill(blocks(7-step, 0).From, content(blocks(7-step, 8-step)), func(bool) {})
			r.RunFor(time.Duration(r.Rand().IntN(4000)) * time.Microsecond)
			r.consume(blocks(0, step))
			r.consume(blocks(8, 8+2*step))
			r.RunFor(time.Duration(r.Rand().IntN(2)) * 500 * time.Millisecond)
		}
		r.crash()
		r.start()
		missing := r.space.Holes()
		r.mustRead(r.live.Minus(missing))
		if len(missing.Minus(Set{blocks(0, 8)})) > 0 || len(r.damage) > 0 {
			t.Fatalf("after %d calls: %v is missing, and %v is damaged", calls, missing, r.damage)
		}
		for _, e := range missing {
			r.fill(e)
		}
		r.settle()
		r.mustRead(r.live)
		r.settle()
		r.checkpoint()
		r.settle()
		if r.mustHoldOnly(r.live); left > 200 {
			return
		}
	}
}

func TestSpilledAndFetchedBlocksBothCountAgainstTheRoom(t *testing.T) {
	r := newRig(t, 1)
	r.install(Manifest{Stored: Set{blocks(0, 4)}})
	r.spill(2)
	r.fill(blocks(0, 4))
	r.settle()
	if want := diskBytes(6 * BlockBytes); r.writtenBytes != want {
		t.Errorf("%d bytes were reported, and %d written", r.writtenBytes, want)
	}
}

func TestASnapshotKeepsWhatIsLiveAndItsHolesSurviveARestart(t *testing.T) {
	r := newRig(t, 1)
	r.spill(2)
	r.settle()
	r.install(Manifest{Stored: Set{blocks(1, 7)}, Missing: Set{blocks(7, 9)}})
	r.settle()
	r.mustHoldOnly(Set{blocks(1, 2)}) // The dead block goes before anything is fetched.
	r.fill(blocks(2, 6))
	r.settle()
	r.checkpoint()
	r.settle()
	r.crash()
	r.start()
	if missing := r.space.Holes(); !slices.Equal(missing, Set{blocks(6, 9)}) || r.space.MissingBytes() != diskBytes(3*BlockBytes) {
		t.Fatalf("%v is missing", missing)
	}
	if _, err := r.read(blocks(6, 7)); !errors.Is(err, ErrGone) {
		t.Errorf("a missing block reads with %v", err)
	}
	r.fill(blocks(6, 9))
	r.settle()
	r.mustRead(r.live)
	if r.mustHoldOnly(r.live); len(r.damage) > 0 {
		t.Errorf("%v was taken for damage", r.damage)
	}
}

func TestAMissingBlockThatIsConsumedIsNoHoleAndIsNotKept(t *testing.T) {
	r := newRig(t, 1)
	r.install(Manifest{Stored: Set{blocks(0, 8)}})
	r.consume(blocks(0, 6))
	if holes := r.space.Holes(); !slices.Equal(holes, Set{blocks(6, 8)}) {
		t.Fatalf("the holes are %v", holes)
	}
	r.space.Fill(0, content(blocks(0, 2)), func(filled bool) {
		if filled {
			t.Error("dead blocks were filled")
		}
	})
	r.fill(blocks(4, 8))
	r.settle()
	r.mustHoldOnly(Set{blocks(6, 8)})
}

func TestASpillOfMissingBlocksIsAHoleUntilEitherHasCome(t *testing.T) {
	for _, comes := range []Extent{blocks(0, 1), blocks(1, 2)} {
		r := newRig(t, 1)
		r.install(Manifest{Stored: Set{blocks(0, 1)}, Pending: []*Spill{{Address: BlockBytes, Pieces: PiecesOf(Piece{0, blocks(0, 1)})}}})
		if r.settle(); !slices.Equal(r.space.Holes(), Set{blocks(0, 2)}) {
			t.Fatalf("the holes are %v", r.space.Holes())
		}
		r.fill(comes)
		r.settle()
		if got, err := r.read(blocks(1, 2)); !bytes.Equal(got, content(comes)) || r.store.Stats().PendingBytes != 0 {
			t.Errorf("after %v came, the spill is pending or reads with %v", comes, err)
		}
	}
}

// The spill's source is missing, so its blocks are fetched. The first is consumed before the second comes.
func TestBlocksThatDieWhileTheirSpillIsFetchedLeaveTheDisk(t *testing.T) {
	r := newRig(t, 1)
	r.install(Manifest{Stored: Set{blocks(8, 10)}, Pending: []*Spill{{Address: 0, Pieces: PiecesOf(Piece{0, blocks(8, 10)})}}})
	r.settle()
	r.fill(blocks(0, 1))
	r.settle()
	r.consume(blocks(0, 1))
	r.settle()
	r.fill(blocks(1, 2))
	r.settle()
	r.mustHoldOnly(Set{blocks(1, 2)})
}

func TestASpillThatIsPendingElsewhereIsNotWrittenAgain(t *testing.T) {
	r := newRig(t, 1)
	e := r.spill(2)
	theirs := r.space.Manifest()
	r.settle()
	if local := r.space.Localize(theirs); len(local.Pending)+len(local.Missing) > 0 || !slices.Equal(local.Stored, Set{e}) {
		t.Errorf("it comes to %+v", local)
	}
}

func TestDamageIsNamedExactlyAndRepaired(t *testing.T) {
	harms := map[string]struct {
		do   func(*rig)
		want Extent
	}{
		"rot":          {func(r *rig) { r.scribble(5) }, blocks(5, 6)},
		"missing file": {func(r *rig) { r.must(r.disk.Remove(Directory + "/7-1-1")) }, blocks(4, 8)},
		"misplaced file": {func(r *rig) {
			r.must(r.disk.Rename(Directory+"/7-1-2", Directory+"/7-1-1"))
		}, blocks(4, 10)},
		"bad sector": {func(r *rig) {
			reads := 0
			r.disk.Intercept(func(op memdisk.Op, name string) error {
				if op != memdisk.OpRead || name != Directory+"/7-1-1" {
					return nil
				}
				if reads++; reads == 1 || reads == 3 { // the whole file, and then its second block
					return syscall.EIO
				}
				return nil
			})
		}, blocks(5, 6)},
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			e := r.spill(10)
			r.settle()
			harm.do(r)
			if data, err := r.read(e); uint64(len(data)) != harm.want.From || !slices.Equal(r.space.Holes(), Set{harm.want}) {
				t.Fatalf("read %d bytes with %v, and lacks %v", len(data), err, r.space.Holes())
			}
			r.fill(harm.want)
			r.settle()
			if r.mustRead(r.live); len(r.space.Holes()) > 0 {
				t.Errorf("still lacks %v", r.space.Holes())
			}
		})
	}
}

func TestAStartAndAScrubFindDamageThatNobodyReads(t *testing.T) {
	r := newRig(t, 1)
	r.spill(10)
	r.settle()
	r.checkpoint()
	r.settle()
	r.scribble(9)
	r.must(r.disk.Remove(Directory + "/7-1-0"))
	r.loop.Kill()
	r.start()
	if r.settle(); !slices.Equal(r.damage, Set{blocks(0, 4)}) || r.store.Stats().ReadBytes > 0 {
		t.Fatalf("a start read %d bytes, and found %v", r.store.Stats().ReadBytes, r.damage)
	}
	verify := r.store.Verifier()
	var next func(int, bool)
	next = func(_ int, finished bool) {
		if !finished {
			verify(3*BlockBytes, next)
		}
	}
	next(0, false)
	if r.settle(); !slices.Equal(r.damage, Set{blocks(0, 4), blocks(9, 10)}) {
		t.Errorf("a scrub found %v", r.damage)
	}
}

func TestASpillWithADamagedSourceIsAskedForWhole(t *testing.T) {
	r := newRig(t, 1)
	source := r.spill(1)
	r.settle()
	r.scribble(0)
	copied := blocks(1, 2)
	r.space.Spill(&Spill{Address: copied.From, Pieces: PiecesOf(Piece{0, source})})
	r.end = copied.To
	later := r.spill(1)
	r.settle()
	if got := r.space.Holes(); !slices.Equal(got, Set{blocks(0, 2)}) || !r.space.stored.overlaps(later) {
		t.Fatalf("lacks %v, and has stored %v", got, r.space.stored)
	}
	r.fill(copied)
	if r.settle(); r.store.Stats().PendingBytes != 0 {
		t.Error("the spill is still pending")
	}
}

func TestAFullDiskDelaysSpillsButNotFreeing(t *testing.T) {
	r := newRig(t, 1)
	first := r.spill(4)
	r.settle()
	r.disk.Intercept(func(op memdisk.Op, name string) error {
		if op == memdisk.OpCreate && name == Directory+"/7-1-1" {
			return disk.ErrFull
		}
		return nil
	})
	r.spill(4)
	r.consume(first)
	r.settle()
	r.mustHoldOnly(nil)
	r.mustRead(r.live)
	r.disk.Intercept(nil)
	r.settle()
	r.mustHoldOnly(r.live)
}

func TestErasureLeavesNothingWheneverThePowerFails(t *testing.T) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRig(t, seed)
			r.spill(6)
			r.settle()
			r.spill(3)
			r.RunFor(time.Duration(r.Rand().IntN(3000)) * time.Microsecond)
			r.stream.Erase()
			r.space.Erase()
			erased := false
			r.log.Sync(func() { erased = true })
			r.RunUntil(time.Second, func() bool { return erased })
			if r.RunFor(time.Duration(r.Rand().IntN(2000)) * time.Microsecond); seed%2 == 0 {
				r.crash()
				r.openStore()
				r.store.Sweep(holdsNone)
			}
			r.RunUntil(time.Second, r.store.Empty)
			r.disk.Crash(r.Rand())
			if names, _ := r.disk.List(Directory); len(names) > 0 || !r.store.Empty() {
				t.Errorf("%v is left", names)
			}
		})
	}
}

func TestFilesThatTheLogHasForgottenAreSetAside(t *testing.T) {
	r := newRig(t, 1)
	r.spill(6)
	r.settle()
	r.crash()
	r.openStore() // The replica is not opened.
	r.store.Sweep(holdsNone)
	r.settle()
	if aside := wal.ListAside(r.disk); len(aside) != 1 || aside[0].Bytes < 6*BlockBytes || !r.store.Empty() {
		t.Errorf("set aside: %+v", aside)
	}
}

func TestNoFileIsWrittenForAReplicaThatTheLogMayForget(t *testing.T) {
	r := newRig(t, 1)
	r.disk.Intercept(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSync && !strings.HasPrefix(name, Directory) {
			return syscall.EIO
		}
		return nil
	})
	r.spill(2)
	r.settle()
	r.mustHoldOnly(nil)
}

func TestWhatIsSetAsideOutlivesErasureAndCanBeRead(t *testing.T) {
	r := newRig(t, 1)
	stored := r.spill(6)
	r.settle()
	r.must(errors.Join(r.disk.Mkdir("aside"), r.disk.SyncDir(".")))
	r.space.SetAside("aside", r.must)
	r.settle()
	r.stream.Erase()
	r.space.Erase()
	r.settle()
	r.crash()

	a := &Archive{files: newFiles(r.disk, testFileBlocks)}
	a.files.dir = "aside/cold"
	unwritten := &Spill{Address: stored.To, Head: []byte("head"), Pieces: PiecesOf(Piece{9, Extent{1, 3}}, Piece{0, Extent{0, 2}})}
	read := a.Reader(testName, func() []*Spill { return []*Spill{unwritten} }, func(uint64) []byte { return []byte("abc") })
	if !bytes.Equal(read(Piece{0, stored}), content(stored)) {
		t.Error("the stored blocks differ")
	}
	if got := read(Piece{0, Extent{stored.To, stored.To + 9}}); string(got) != "headbc\x01\x02\x00" {
		t.Errorf("the pending spill reads as %q", got)
	}
}

func FuzzManifest(f *testing.F) {
	spills := []*Spill{{Address: BlockBytes, Head: []byte("head"), Pieces: PiecesOf(Piece{2, Extent{3, 9}})}}
	f.Add(Manifest{Stored: Set{blocks(1, 3)}, Missing: Set{blocks(4, 6)}, Pending: spills, Recipes: spills}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		m := ReadManifest(r)
		if r.Err() != nil {
			return
		}
		encoded := m.Trim(Set{{0, AddressMax}}).Append(nil)
		if again := ReadManifest(wire.NewReader(encoded)).Append(nil); !bytes.Equal(again, encoded) {
			t.Errorf("%x became %x", encoded, again)
		}
	})
}

func TestAFileThatIsDeletedWhileItIsWrittenIsWrittenAgain(t *testing.T) {
	r := newRig(t, 1)
	r.disk.Intercept(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSync && strings.HasPrefix(name, Directory) {
			r.disk.Intercept(nil)
			r.must(r.disk.Remove(name))
		}
		return nil
	})
	e := r.spill(2)
	r.RunFor(time.Minute)
	if got := r.store.files.read(testName, e, device); !bytes.Equal(got.data, content(e)) {
		t.Fatalf("the files lack %v: %v", got.damaged, got.cause)
	}
}

func TestARepairThatWasNotSyncedIsStillAHoleAfterARead(t *testing.T) {
	r := newRig(t, 1)
	e := r.spill(2)
	r.settle()
	r.scribble(1)
	_, _ = r.read(e)
	r.disk.Intercept(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSync && strings.HasPrefix(name, Directory) {
			return syscall.EIO
		}
		return nil
	})
	r.space.Fill(BlockBytes, content(blocks(1, 2)), func(bool) {})
	r.settle()
	if r.mustRead(r.live); !slices.Equal(r.space.Holes(), Set{blocks(1, 2)}) {
		t.Fatalf("lacks %v, although a power cut could undo the repair", r.space.Holes())
	}
	r.disk.Intercept(nil)
	r.fill(blocks(1, 2))
	if r.settle(); len(r.space.Holes()) > 0 {
		t.Errorf("still lacks %v", r.space.Holes())
	}
}

// A restart forgets which repairs were not synced, and the kernel's cache shows them as sound.
func TestWhatTheScrubHasPassedSurvivesAPowerCut(t *testing.T) {
	for seed := range uint64(10) {
		r := newRig(t, seed)
		e := r.spill(2)
		r.settle()
		r.checkpoint()
		r.settle()
		r.disk.Inflict(memdisk.LostWrite, memdisk.Spot{Name: r.store.files.path(testName, 0), Offset: diskBlockBytes}, 100, nil)
		_, _ = r.read(e)
		r.disk.Intercept(func(op memdisk.Op, name string) error {
			if op == memdisk.OpSync && strings.HasPrefix(name, Directory) {
				return syscall.EIO
			}
			return nil
		})
		r.space.Fill(BlockBytes, content(blocks(1, 2)), func(bool) {})
		r.settle()
		r.loop.Kill()
		r.start()
		r.loop.After(2*retryAfter, func() { r.disk.Intercept(nil) })

		verify, finished := r.store.Verifier(), false
		var step func(int, bool)
		step = func(_ int, last bool) {
			if finished = last; !last {
				verify(BlockBytes, step)
			}
		}
		step(0, false)
		if !r.RunUntil(time.Minute, func() bool { return finished }) || len(r.space.Holes()) > 0 {
			t.Fatalf("finished: %t; lacks %v", finished, r.space.Holes())
		}
		r.crash()
		r.start()
		r.mustRead(r.live)
	}
}

func TestAScrubGetsPastASpaceThatGrowsFasterThanItIsRead(t *testing.T) {
	r := newRig(t, 1)
	r.spill(4)
	verify, finished := r.store.Verifier(), false
	for step := 0; !finished; step++ {
		if r.spill(2); step == 20 {
			t.Fatal("the pass never ends, so no later space is checked")
		}
		r.settle()
		verify(BlockBytes, func(_ int, last bool) { finished = last })
		r.settle()
	}
}

func TestAScrubThatNeverFinishesAPassStillReachesTheEndOfTheDisk(t *testing.T) {
	r := newRig(t, 1)
	r.spill(20)
	r.settle()
	r.scribble(19)
	for range 50 {
		verify := r.store.Verifier() // As after a restart.
		for range 5 {
			verify(BlockBytes, func(int, bool) {})
			r.settle()
		}
	}
	if !slices.Equal(r.damage, Set{blocks(19, 20)}) {
		t.Errorf("the scrubs found %v", r.damage)
	}
}
