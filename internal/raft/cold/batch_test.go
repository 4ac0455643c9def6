package cold

import (
	"bytes"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
)

// smallCopies opens spaces that each lack one block.
func (r *rig) smallCopies(count int) (spaces []*Space) {
	for i := range count {
		s := r.store.Space(Name{Group: ident.Group(100 + i), Replica: 1})
		s.Open(r, Manifest{Missing: Set{blocks(0, 1)}})
		spaces = append(spaces, s)
	}
	return spaces
}

func TestSmallCopiesShareTheSyncOfTheirDirectoryAndFailOneByOne(t *testing.T) {
	r := newRig(t, 1)
	r.spill(1)
	r.settle()
	spaces, filled, directorySyncs := r.smallCopies(2*batchJobsMax), map[*Space]bool{}, 0
	failing, misplaced := spaces[3], spaces[5]
	r.disk.Intercept(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSyncDir && name == Directory {
			directorySyncs++
		}
		if op == memdisk.OpSync && name == r.store.files.path(failing.name, 0) {
			return syscall.EIO
		}
		return nil
	})
	for _, s := range spaces {
		sealed := s.Seal(0, content(blocks(0, 1)))
		if s == misplaced {
			sealed = s.Seal(BlockBytes, content(blocks(1, 2)))
		}
		s.FillSealed(0, sealed, func(isFilled bool) { filled[s] = isFilled })
	}
	r.RunUntil(time.Second, func() bool { return len(filled) == len(spaces) })
	if directorySyncs > 3 { // The failures call for one more.
		t.Errorf("the directory was synced %d times", directorySyncs)
	}

	r.crash()
	for _, s := range spaces {
		onDisk := r.store.files.read(s.name, blocks(0, 1), anywhere).data
		switch isSound := s != failing && s != misplaced; {
		case filled[s] != isSound || (s.MissingBytes() == 0) != isSound:
			t.Errorf("group %d: filled is %t, and %d bytes are missing", s.name.Group, filled[s], s.MissingBytes())
		case isSound && !bytes.Equal(onDisk, content(blocks(0, 1))):
			t.Errorf("group %d has lost its block in a power cut", s.name.Group)
		}
	}
}

// A pooled buffer may still hold the sound blocks of an earlier read.
func TestASealedReadOfAFileThatIsShortOrGoneFindsDamage(t *testing.T) {
	for name, harm := range map[string]func(r *rig, path string){
		"gone": func(r *rig, path string) { r.must(r.disk.Remove(path)) },
		"empty": func(r *rig, path string) {
			r.must(r.disk.Remove(path))
			_, err := r.disk.Create(path)
			r.must(err)
		},
	} {
		r := newRig(t, 1)
		e := r.spill(2)
		r.settle()
		sealed := r.space.Seal(e.From, content(e))
		harm(r, r.store.files.path(testName, e.From))
		if found := r.store.files.readInto(sealed, testName, e, anywhere); found.damaged.Len() != e.Len() {
			t.Errorf("a file that is %s has the damage %v", name, found.damaged)
		}
	}
}

// hungLog is a replica whose reads of the log never end.
type hungLog struct{ *rig }

func (hungLog) Fetch([]uint64, int, func([][]byte, error)) {}

func TestASpaceIsErasedThoughItsSpillWaitsForAReadThatHangs(t *testing.T) {
	r := newRig(t, 1)
	r.spill(2)
	r.settle()
	r.space.Open(hungLog{r}, r.space.Manifest())
	r.spill(2)
	r.settle()

	r.space.Erase()
	r.stream.Erase()
	r.settle()
	r.store.AbandonJobs()
	r.settle()
	if names, _ := r.disk.List(Directory); len(names) > 0 || !r.store.Empty() {
		t.Errorf("the files %v are left, and empty is %t", names, r.store.Empty())
	}
}

func TestTheScrubSyncsNoFileThatThisRunHasSynced(t *testing.T) {
	r := newRig(t, 1)
	r.spill(2)
	r.settle()
	r.disk.Intercept(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSync && strings.HasPrefix(name, Directory) {
			t.Errorf("%s is synced again", name)
		}
		return nil
	})
	read := 0
	r.store.Verifier()(BlockBytes, func(bytes int, _ bool) { read = bytes })
	if r.settle(); read == 0 {
		t.Error("nothing was read")
	}
}
