package cold

import (
	"bytes"
	"path"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/raft/wal"
)

// forgetfulLog has lost records, and remembers that through restarts.
type forgetfulLog struct {
	*wal.Log
	mayLack *bool
}

func (l forgetfulLog) MayLackCheckpoints() bool { return *l.mayLack }
func (l forgetfulLog) AcceptLostCheckpoints()   { *l.mayLack = false }

// restartWith starts the replica again from an older manifest.
func (r *rig) restartWith(m Manifest, mayLack *bool) {
	r.crash()
	r.openStore()
	r.store = New(r.disk, r.loop, forgetfulLog{r.log, mayLack}, r.store.options)
	r.space, r.stream = r.store.Space(testName), r.log.Streams()[0]
	r.space.Open(r, m)
	r.store.Sweep(holdsNone)
}

func (r *rig) isSetAside(block Extent) bool {
	for _, aside := range wal.ListAside(r.disk) {
		f := newFiles(r.disk, testFileBlocks)
		f.dir = path.Join(aside.Name, path.Base(Directory))
		if bytes.Equal(f.read(testName, block, anywhere).data, content(block)) {
			return true
		}
	}
	return false
}

func TestBlocksThatOnlyALostCheckpointNamedAreSetAside(t *testing.T) {
	for name, hinder := range map[string]func(r *rig, restart func()){
		"at once": func(*rig, func()) {},
		"after a restart without room": func(r *rig, restart func()) {
			r.settle()
			restart()
			r.settle()
		},
		"although their addresses are used again": func(r *rig, _ func()) {
			r.noRoom = false
			r.space.Spill(&Spill{Address: 2 * BlockBytes, Head: []byte("another history")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, mayLack := newRig(t, 1), true
			older := Manifest{Stored: Set{r.spill(2)}}
			later := r.spill(7) // It fills the first file, and begins two more.
			r.settle()
			r.checkpoint()
			r.settle()

			r.noRoom = true
			restart := func() { r.restartWith(older, &mayLack) }
			restart()
			hinder(r, restart)
			r.noRoom = false
			r.RunFor(time.Minute)

			for at := later.From; at < later.To; at += BlockBytes {
				if !r.isSetAside(Extent{at, at + BlockBytes}) {
					t.Errorf("block %d is not set aside", at/BlockBytes)
				}
			}
			r.mustRead(older.Stored)
			if mayLack {
				t.Error("the next start would look again")
			}
		})
	}
}

func TestWhatACrashLeavesIsFreedIfTheLogHasLostNothing(t *testing.T) {
	r, mayLack := newRig(t, 1), false
	older := Manifest{Stored: Set{r.spill(2)}}
	r.spill(7)
	r.settle()
	r.restartWith(older, &mayLack)
	r.settle()
	r.mustHoldOnly(older.Stored)
	if aside := wal.ListAside(r.disk); len(aside) > 0 {
		t.Errorf("set aside: %+v", aside)
	}
}
