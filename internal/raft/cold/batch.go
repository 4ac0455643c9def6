package cold

import (
	"errors"
	"fmt"

	"github.com/drover-mq/drover/internal/base/sched"
)

// batchJobsMax bounds how many files a batch of small jobs has open.
const batchJobsMax = 16

// A batch is the jobs that go to the disk together. Their files' syncs follow all of the writes, so that the
// file system commits them as one, and they share the sync of the directory. A job that has spills is a batch by itself,
// since it first has to read them.
type batch struct {
	store *Store
	jobs  []*job
	// The jobs write so many bytes of spills and of received blocks, and free about so many.
	spillBytes, receivedBytes, deadBytes int64
}

// admits reports whether a space's next job may join the batch.
func (b *batch) admits(s *Space) bool {
	isFull := len(b.jobs) == batchJobsMax || b.spillBytes > 0 || b.receivedBytes+b.deadBytes >= jobSpillBytesMax
	return len(b.jobs) == 0 || !isFull && len(s.pending) == 0
}

func (b *batch) add(s *Space) {
	s.busy = true
	j := newJob(s)
	b.jobs = append(b.jobs, j)
	b.spillBytes, b.receivedBytes, b.deadBytes = b.spillBytes+j.spillBytes, b.receivedBytes+j.receivedBytes, b.deadBytes+j.deadBytes
}

func (b *batch) start() {
	b.store.batches++
	b.jobs[0].gather(b.write)
}

func (b *batch) write() {
	st, m := b.store, manner{uncached: b.spillBytes == 0} // What is fetched is seldom read soon.
	// Spills that have fallen behind must keep up with a log that writes large batches.
	m.atOnce = b.spillBytes > 0 && st.class == sched.Relief || st.lane != nil && st.options.Scheduler.Idle()
	for _, j := range b.jobs {
		j.noteRepairs()
		// The first failure has been reported by now. A copy that is still filling does better to move to another disk.
		j.mayStandIn = j.space.isFailing && len(j.space.missing) == 0 && st.options.AllowsStandIns != nil && st.options.AllowsStandIns()
	}
	st.loop.Go(func() { b.run(m) }, b.finish)
}

// run blocks, and sets the jobs' errors.
func (b *batch) run(m manner) {
	f := b.store.files
	writers := make([]*fileWriter, len(b.jobs))
	for i, j := range b.jobs {
		j.unlinked, j.freeErr = f.freeUnsynced(j.name, j.tidy, j.keep)
		m.mayStandIn = j.mayStandIn
		writers[i] = f.newWriter(j.name, m)
		if j.writeErr = j.checkSealed(); j.writeErr == nil {
			j.writeErr = writers[i].writeAll(j.chunks, len(b.jobs) > 1)
		}
	}
	namesChanged := false
	for i, j := range b.jobs {
		j.writeErr = errors.Join(j.writeErr, writers[i].syncAndClose())
		namesChanged = namesChanged || j.unlinked || writers[i].created
	}
	var dirErr error
	if namesChanged {
		dirErr = f.fs.syncDirs(f.dir)
	}
	for i, j := range b.jobs {
		if j.unlinked {
			j.freeErr = errors.Join(j.freeErr, unlessAbsent(dirErr))
		}
		if writers[i].created {
			j.writeErr = errors.Join(j.writeErr, dirErr)
		}
		if j.writeErr != nil {
			f.namesDurable.Store(false)
		}
	}
}

// errUnsound points to this machine's memory, since the sender has checked the blocks, and TLS their way here.
var errUnsound = errors.New("blocks from another copy have the wrong checksums")

func (j *job) checkSealed() error {
	for _, c := range j.chunks {
		if c.isSealed && len(unsound(j.name, c.address, c.data)) > 0 {
			return fmt.Errorf("%w, at address %d of group %d", errUnsound, c.address, j.name.Group)
		}
	}
	return nil
}

func (b *batch) finish() {
	st := b.store
	for _, j := range b.jobs {
		j.finish()
	}
	st.batches--
	if st.startBatches(); len(st.chores) > 0 {
		st.lane.Wake()
	}
}
