package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

const (
	// idTime is the layout of the start of an ID.
	idTime = "20060102T150405Z"
	// checkpointEvery is how often a running backup stores its index, so that the next can reuse its packs if it is killed.
	checkpointEvery = time.Minute
	// partingPatience is the time that a backup which has failed takes for a last checkpoint.
	partingPatience = 10 * time.Second
	// A pack is not reused if less than one part in sparseShare of it was still needed. That bounds what a store wastes.
	sparseShare = 4
)

// TakeOptions say what to back up.
type TakeOptions struct {
	// VHost, if set, is the only one.
	VHost string
	// Full reuses nothing of earlier backups.
	Full bool
}

// Report is the outcome of a backup or of its verification.
type Report struct {
	Summary
	Gaps []Gap `json:"gaps,omitempty"`
	// LeftOut is as in Catalog.
	LeftOut int `json:"left_out,omitempty"`
}

// taking is one backup under way.
type taking struct {
	*Job
	summary Summary
	packer  *packer
	reading chan struct{} // has an element for each read under way
	// base has the queues of the backup whose chunks this one may reuse.
	base       map[ident.Group]*savedQueue
	baseID     string
	baseSpells map[ident.Group]spell
	// defined is the latest export. The other two are as in Catalog.
	defined                     *definitions
	awaitsRoutes, mayLackRoutes bool
	// queues and byGroup change only between sweeps.
	queues  []*tracked
	byGroup map[ident.Group]*tracked
	// allUpTo is a group up to which no queue is missing from those.
	allUpTo ident.Group

	mu sync.Mutex // guards the chunks of each queue
	// saving guards summary and savedAt during a sweep.
	saving  sync.Mutex
	savedAt time.Time
}

// Take makes a backup. One that lacks some queues is stored, and is no error: its report says Partial.
func (j *Job) Take(ctx context.Context, o TakeOptions) (*Report, error) {
	began := j.Cluster.Now()
	id := began.UTC().Format(idTime) + "-" + digest(fmt.Append(nil, began.UnixNano(), o))[:6]
	catalog, err := j.Cluster.Queues(ctx, Query{VHost: o.VHost, WithClosed: true, Audit: fmt.Sprintf("make %s, of %v", id, Selection{VHost: o.VHost})})
	if err != nil {
		return nil, err
	}
	t := &taking{
		Job: j, packer: newPacker(j.Repository, id), reading: make(chan struct{}, j.Parallel), byGroup: map[ident.Group]*tracked{},
		summary: Summary{Format: format, ID: id, State: Unfinished, Cluster: catalog.Cluster, VHost: o.VHost, KeyID: j.Repository.keyID, Began: began.UTC()},
	}
	// This also keeps a mistyped vhost from leaving anything in the store.
	if t.defined, err = t.export(ctx); err != nil {
		return nil, err
	}
	all, err := j.Repository.List(ctx, j.Parallel)
	if t.summary.follow(all); err == nil && !o.Full {
		err = t.findBase(ctx, all)
	}
	if err != nil {
		return nil, err
	}
	t.track(catalog)
	if err := t.begin(ctx); err != nil {
		return nil, err
	}
	gaps, err := t.run(ctx)
	if err != nil {
		return nil, t.giveUp(ctx, err)
	}
	return &Report{t.summary, gaps, catalog.LeftOut}, nil
}

// giveUp follows a failure, and returns the error to show for it.
func (t *taking) giveUp(ctx context.Context, failure error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), partingPatience)
	defer cancel()
	if _, err := t.listUnlessDeleted(ctx); errors.Is(err, errDeleted) {
		return fmt.Errorf("backup %s has failed: %w", t.summary.ID, err)
	}
	_ = errors.Join(t.packer.flush(ctx), t.checkpoint(ctx)) // They only spare the next backup some work.
	t.discard(ctx, dataName(leaseName(t.summary.ID)))
	return fmt.Errorf("backup %s is unfinished: %w", t.summary.ID, failure)
}

func (t *taking) run(ctx context.Context) ([]Gap, error) {
	gaps, err := t.captureAll(ctx)
	if err != nil {
		return nil, err
	}
	for _, held := range t.defined.lists[heldSection] {
		gaps = append(gaps, Gap{VHost: held.Name, Reason: "an import of definitions had not finished, so some of them may be missing"})
	}
	vhosts := t.defined.byIdentity("vhosts")
	queues := where(t.queues, func(q *tracked) bool { return !q.deleted && vhosts[identity{Name: q.Name.VHost}] != nil })
	filled := where(queues, func(q *tracked) bool { return q.saved != nil })
	for _, q := range where(filled, func(q *tracked) bool { return q.isClosed || isClosedName(q.Name.Name) }) {
		if err := q.standIn(); err != nil {
			return nil, err
		}
	}
	if err := t.defined.addDeleted(filled); err != nil {
		return nil, err
	}
	x, s := &index{Definitions: t.defined.encode(), Gaps: gaps, Spells: map[ident.Group]spell{}, AwaitsRoutes: t.awaitsRoutes, MayLackRoutes: t.mayLackRoutes}, t.summary
	if x.Retained, err = t.readRetained(ctx); err != nil {
		return nil, err
	}
	if len(gaps) == 0 {
		if x.Arrivals, err = t.arrivalsOf(filled); err != nil {
			return nil, err
		}
	}
	// Only the restore that holds a queue knows which messages and routes it still lacks.
	for _, q := range where(queues, func(q *tracked) bool { return q.isStill }) {
		x.Gaps = append(x.Gaps, Gap{q.Name.VHost, q.Name.Name, "an unfinished restore held it, so it may lack messages or the route of its dead letters. " + meta.RestoreAdvice})
		x.MayLackRoutes = x.MayLackRoutes || q.outlet != nil
	}
	for _, q := range where(filled, func(q *tracked) bool { return q.saved.Messages > 0 }) {
		x.Queues, x.Spells[q.Group] = append(x.Queues, q.saved), q.spell
		s.Messages, s.Bytes = s.Messages+q.saved.Messages, s.Bytes+q.saved.Bytes
	}
	s.Queues, s.Checkpoint = len(queues), 0
	if s.State, s.Ended = Complete, t.Cluster.Now().UTC(); len(x.Gaps) > 0 {
		s.State = Partial
	}
	if err := t.packer.flush(ctx); err != nil {
		return nil, err
	}
	if err := t.save(ctx, &s, x); err != nil {
		return nil, err
	}
	if err = t.end(ctx, &s); err == nil {
		t.summary = s
	}
	return x.Gaps, err
}

func (t *taking) export(ctx context.Context) (*definitions, error) {
	d, err := exportDefinitions(ctx, t.Cluster)
	if err != nil {
		return nil, err
	}
	return d.only(Selection{VHost: t.summary.VHost})
}

// findBase looks for the newest backup whose chunks can be reused. It may be unfinished.
func (t *taking) findBase(ctx context.Context, all []*Summary) error {
	for _, s := range slices.Backward(all) {
		if s.FailedVerify && s.series() == t.summary.series() { // The older ones may share its damage.
			break
		}
		if s.State == Damaged || s.series() != t.summary.series() || s.KeyID != t.summary.KeyID {
			continue
		}
		x, err := t.Repository.readIndex(ctx, s)
		if errors.Is(err, ErrDamaged) {
			continue
		}
		if err == nil {
			t.inherit(s, x)
		}
		return err
	}
	return nil
}

func (t *taking) inherit(s *Summary, x *index) {
	usedBytes := map[string]int64{}
	for _, q := range x.Queues {
		for _, c := range q.Chunks {
			usedBytes[c.Pack] += int64(c.To-c.From) + t.Repository.overhead()
		}
	}
	t.base, t.baseID, t.baseSpells, t.packer.stored = map[ident.Group]*savedQueue{}, s.ID, x.Spells, s.Objects
	for _, q := range x.Queues {
		q.Chunks = where(q.Chunks, func(c chunk) bool { return s.Objects[c.Pack] > 0 && usedBytes[c.Pack] >= s.Objects[c.Pack]/sparseShare })
		t.base[q.Group] = q
	}
}

// track adds the queues of a catalog that are new, and returns them.
func (t *taking) track(c Catalog) (added []*tracked) {
	t.awaitsRoutes, t.mayLackRoutes = c.AwaitsRoutes, t.mayLackRoutes || c.MayLackRoutes
	for _, listed := range c.Queues {
		if t.byGroup[listed.Group] != nil {
			continue
		}
		q := &tracked{remote: &remote{Queue: listed}}
		if before := t.base[q.Group]; before != nil {
			q.chunks, q.history, q.spell, q.heritage = before.Chunks, before.History, t.baseSpells[q.Group], &heritage{state: before.State}
		}
		t.byGroup[q.Group], added = q, append(added, q)
		t.Progress.QueuesTotal.Add(1)
		t.Progress.BytesTotal.Add(q.Bytes)
	}
	t.queues = append(t.queues, added...)
	return added
}

// checkpoint stores the chunks so far, without any snapshot. That also keeps them from being deleted.
func (t *taking) checkpoint(ctx context.Context) error {
	x := &index{Spells: map[ident.Group]spell{}}
	t.mu.Lock()
	for _, q := range t.queues {
		if len(q.chunks) > 0 {
			x.Queues = append(x.Queues, &savedQueue{Group: q.Group, History: q.history, Chunks: slices.Clone(q.chunks)})
			x.Spells[q.Group] = q.spell
		}
	}
	t.mu.Unlock()
	t.savedAt = t.Cluster.Now()
	t.summary.Checkpoint++
	err := t.save(ctx, &t.summary, x)
	// The first stays, since a listing could miss both the one that goes and the one that comes.
	if previous := t.summary.Checkpoint - 1; err == nil && previous > 1 {
		t.discardCheckpoint(ctx, previous)
	}
	return err
}

func (t *taking) checkpointIfDue(ctx context.Context) error {
	if !t.saving.TryLock() {
		return nil
	}
	defer t.saving.Unlock()
	if t.Cluster.Now().Sub(t.savedAt) < checkpointEvery {
		return nil
	}
	return t.checkpoint(ctx)
}

func (t *taking) save(ctx context.Context, s *Summary, x *index) error {
	var stored map[string]int64
	stored, s.NewBytes = t.packer.soFar()
	s.Saved = t.Cluster.Now().UTC()
	if err := t.Repository.save(ctx, s, x, stored); err != nil {
		return fmt.Errorf("cannot store the backup: %w", err)
	}
	return nil
}
