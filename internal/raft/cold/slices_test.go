package cold

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

// watchedDisk notes the most that its device is given without a wait in between.
type watchedDisk struct {
	disk.FS
	queuedBytes, mostBytes int
	writeBackErr           error
}

type watchedFile struct {
	disk.File
	disk *watchedDisk
}

func (d *watchedDisk) files() *files {
	return &files{fs: newStandInFS(d), dir: "cold", span: defaultFileBlocks * BlockBytes}
}

func (d *watchedDisk) Create(name string) (disk.File, error) {
	f, err := d.FS.Create(name)
	return watchedFile{f, d}, err
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.queuedBytes += len(p)
	f.disk.mostBytes = max(f.disk.mostBytes, f.disk.queuedBytes)
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) WriteBack(wait bool) error {
	if wait {
		f.disk.queuedBytes = 0
	}
	return f.disk.writeBackErr
}

func TestTheDeviceIsGivenASliceAtATime(t *testing.T) {
	const blocks = 8 * writeBlocksMax
	for _, chunkBlocks := range []int{1, blocks} {
		var chunks []chunk
		for data := range slices.Chunk(make([]byte, blocks*BlockBytes), chunkBlocks*BlockBytes) {
			chunks = append(chunks, chunk{address: uint64(len(chunks) * len(data)), data: data})
		}
		for m, want := range map[manner]int{{}: disk.SliceBytes, {atOnce: true}: blocks * diskBlockBytes} {
			d := &watchedDisk{FS: memdisk.New()}
			if err := d.files().write(testName, chunks, m); err != nil || d.mostBytes != want {
				t.Errorf("%+v, in chunks of %d blocks: it got %d bytes at once: %v", m, chunkBlocks, d.mostBytes, err)
			}
		}
	}
}

// The kernel reports a failed write once, so the sync that follows succeeds.
func TestAFailedWriteBackFailsTheWrite(t *testing.T) {
	d := &watchedDisk{FS: memdisk.New(), writeBackErr: syscall.EIO}
	if err := d.files().write(testName, []chunk{{data: make([]byte, writeBlocksMax*BlockBytes)}}, manner{}); !errors.Is(err, syscall.EIO) {
		t.Errorf("the write gave %v", err)
	}
}

func TestAJobFreesOneLargeFileOrManySmallOnes(t *testing.T) {
	for fileBlocks, want := range map[int]uint64{defaultFileBlocks: 1, testFileBlocks: jobFilesMax} {
		f := newFiles(nil, fileBlocks)
		j := job{space: &Space{store: &Store{files: f}, untidy: Set{{0, 100 * f.span}}}}
		if j.chooseFiles(); j.tidy.Len() != want*f.span || j.deadBytes != diskBytes(j.tidy.Len()) {
			t.Errorf("it took %d files of %d blocks, and counts %d bytes", j.tidy.Len()/f.span, fileBlocks, j.deadBytes)
		}
	}
}

func TestASlowFillSharesItsSyncsAndKeepsNothingWaitingForLong(t *testing.T) {
	r := newRig(t, 1)
	r.install(Manifest{Stored: Set{{0, (jobAnswersMin + 2) * BlockBytes}}})
	r.RunFor(time.Second)
	var address uint64
	expect := func(blocks int, wait time.Duration, stored uint64) {
		t.Helper()
		for range blocks {
			e := Extent{address, address + BlockBytes}
			r.loop.Post(func() { r.space.Fill(e.From, content(e), func(bool) {}) })
			address = e.To
		}
		if r.RunFor(wait); r.space.stored.Len() != stored*BlockBytes {
			t.Fatalf("%d blocks are stored, and not %d", r.space.stored.Len()/BlockBytes, stored)
		}
	}
	expect(jobAnswersMin-1, answerWaitMax/3, 0)
	expect(1, answerWaitMax/3, jobAnswersMin)
	expect(1, 2*answerWaitMax, jobAnswersMin+1)
	expect(1, answerWaitMax/3, jobAnswersMin+2) // The last has nothing to wait for.
}
