package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// chunksCached is several times what a reader reads ahead, so that the lines of a few priorities do not evict each other.
const chunksCached, chunksAheadMax = 32, 8

// reader takes the messages out of a saved queue.
type reader struct {
	job      *Job
	ctx      context.Context
	saved    *savedQueue
	state    *queue.Queue
	progress progress
	cache    *simplelru.LRU[int, *loaded]

	// unreadable counts the messages that were passed over, and damage says why. err is a failure of the store.
	unreadable  int
	damage, err error
	// lost has the damage of each chunk, by its place, as far as that is known. Such a chunk is not read again.
	// hasNewDamage says that some of it was not known at the start.
	lost         map[int]error
	hasNewDamage bool
}

// loaded is the outcome of reading the chunk at some place of a saved queue.
type loaded struct {
	place int
	data  []byte
	err   error
}

func (j *Job) newReader(ctx context.Context, saved *savedQueue) (*reader, error) {
	state, err := queue.Restore(saved.State)
	if err != nil {
		return nil, fmt.Errorf("this release cannot read the backup of queue %q: %w", saved.Name.Name, err)
	}
	cache, err := simplelru.NewLRU[int, *loaded](chunksCached, nil)
	return &reader{job: j, ctx: ctx, saved: saved, state: state, progress: saved.arrivals.progressOf(state), cache: cache, lost: map[int]error{}}, err
}

// count says how many messages of a part there are to restore.
func (r *reader) count(p queue.Part) int {
	if p == queue.Leaving {
		return r.state.Count(p) - r.progress.finished()
	}
	return r.state.Count(p)
}

// messages yields those of a part that can be read. A TTL goes on from where the backup found it. A delay ends when it would have, given the time now.
func (r *reader) messages(p queue.Part, unixMillis int64) iter.Seq[queue.Exported] {
	nowMillis := r.saved.NowMillis
	if p == queue.Leaving {
		nowMillis += max(unixMillis-r.saved.UnixMillis, 0)
	}
	return func(yield func(queue.Exported) bool) {
		left, nth := r.state.Count(p), -1
		for m := range r.state.Export(p, nowMillis, r.read) {
			if nth++; r.err != nil {
				return
			}
			if m.IsGivenUp {
				left--
			}
			if amqp.Message(m.Payload).Header() == nil {
				continue
			}
			// After damage some messages may have been passed over without a count, so the rest go to all of their targets.
			if left--; p == queue.Leaving && r.damage == nil {
				m.Payload = r.progress.restOf(nth, m.Payload)
			}
			if m.Payload != nil && !yield(m) {
				return
			}
		}
		if r.err == nil && left > 0 {
			r.unreadable += left
			r.damage = cmp.Or(r.damage, fmt.Errorf("%w: its snapshot counts more messages than it has", ErrDamaged))
		}
	}
}

// read returns nil if it cannot read all of a piece.
func (r *reader) read(p cold.Piece) (data []byte) {
	chunks := r.saved.Chunks
	i, found := slices.BinarySearchFunc(chunks, chunk{Entry: p.Entry, From: p.From}, compareChunks)
	if !found {
		i--
	}
	for at := p.From; at < p.To; i++ {
		if r.err != nil || i < 0 || i == len(chunks) || chunks[i].Entry != p.Entry || at < chunks[i].From || at >= chunks[i].To {
			return nil
		}
		c, whole := chunks[i], r.load(i)
		if whole == nil {
			return nil
		}
		part := whole[at-c.From : min(p.To, c.To)-c.From]
		if uint64(len(part)) == p.Len() {
			return part
		}
		data, at = append(slices.Grow(data, int(p.To-at)), part...), c.To
	}
	return data
}

func (r *reader) load(place int) []byte {
	if damage := r.lost[place]; damage != nil {
		r.damage = cmp.Or(r.damage, damage)
		return nil
	}
	if !r.cache.Contains(place) {
		r.readAhead(place)
	}
	l, _ := r.cache.Get(place)
	if errors.Is(l.err, ErrDamaged) {
		r.damage, r.lost[place], r.hasNewDamage = cmp.Or(r.damage, l.err), l.err, true
	} else {
		r.err = l.err
	}
	return l.data
}

func (r *reader) readAhead(from int) {
	var ahead []*loaded
	for i := from; i < min(from+min(r.job.Parallel, chunksAheadMax), len(r.saved.Chunks)) && !r.cache.Contains(i); i++ {
		ahead = append(ahead, &loaded{place: i})
	}
	err := each(r.ctx, len(ahead), ahead, func(ctx context.Context, l *loaded) error {
		l.data, l.err = r.job.Repository.readChunk(ctx, r.saved.Chunks[l.place])
		return nil
	})
	for _, l := range ahead {
		l.err = cmp.Or(err, l.err)
		r.cache.Add(l.place, l)
	}
}

func (r *reader) gap() Gap {
	return Gap{r.saved.Name.VHost, r.saved.Name.Name, fmt.Sprintf("%d of its %d messages cannot be read, since the backup is %v", r.unreadable, r.saved.Messages, r.damage)}
}

// gapList gathers gaps from several goroutines.
type gapList struct {
	mu   sync.Mutex
	gaps []Gap
}

func (l *gapList) add(g Gap) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gaps = append(l.gaps, g)
}

func (l *gapList) sorted() []Gap {
	slices.SortStableFunc(l.gaps, func(a, b Gap) int { return cmp.Or(cmp.Compare(a.VHost, b.VHost), cmp.Compare(a.Queue, b.Queue)) })
	return l.gaps
}

// Verify reads every message of a backup, as a restore would. It needs no cluster. Damage is no error: the report says Damaged.
// visit, unless it is nil, is given each queue's messages in order, from several goroutines.
func (j *Job) Verify(ctx context.Context, s *Summary, visit func(meta.Name, queue.Exported)) (*Report, error) {
	chunks := &damagedChunks{byPack: map[string][]chunk{}}
	report, err := j.verify(ctx, s, visit, chunks)
	if err == nil && s.State != Unfinished {
		report.FailedVerify, err = j.Repository.updateMarks(ctx, s, report.State == Damaged, chunks.byPack)
	}
	return report, err
}

func (j *Job) verify(ctx context.Context, s *Summary, visit func(meta.Name, queue.Exported), chunks *damagedChunks) (*Report, error) {
	report := &Report{Summary: *s}
	if s.State == Unfinished {
		return report, nil
	}
	x, err := j.Repository.readIndex(ctx, s)
	if errors.Is(err, ErrDamaged) {
		report.State, report.Damage = Damaged, cmp.Or(s.Damage, dataName(s.indexName())+" fails its checksum, or cannot be decoded")
		return report, nil
	}
	if err != nil {
		return nil, err
	}
	j.Progress.QueuesTotal.Store(int64(len(x.Queues)))
	j.Progress.BytesTotal.Store(s.Bytes)
	var damaged gapList
	err = each(ctx, j.Parallel, x.Queues, func(ctx context.Context, q *savedQueue) error {
		r, err := j.newReader(ctx, q)
		if err != nil {
			return err
		}
		for _, part := range [...]queue.Part{queue.Queued, queue.Leaving} {
			for m := range r.messages(part, 0) {
				if j.Progress.Bytes.Add(int64(len(m.Payload))); visit != nil {
					visit(q.Name, m)
				}
			}
		}
		if j.Progress.Queues.Add(1); r.damage != nil {
			damaged.add(r.gap())
			chunks.add(r)
		}
		return r.err
	})
	if report.Gaps = append(x.Gaps, damaged.sorted()...); len(damaged.gaps) > 0 {
		report.State, report.Damage = Damaged, cmp.Or(s.Damage, "some of its messages cannot be read")
	}
	return report, err
}
