package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/server/backup/store"
)

// cluster is a Cluster of real state machines on one node, whose clock moves only when it is read or slept on.
type cluster struct {
	mu     sync.Mutex
	id     string
	queues []*machine // by group, from 1
	now    time.Time
	// beforeRead may change the queues, or fail.
	beforeRead func() error
	// These may change the queues too.
	beforeAsk    func(Question)
	beforeExport func()
	readBytes    int
	questions    int
	restarts     uint64
	// routing is further sections of its export, each followed by a comma.
	routing string
	listed  atomic.Int64
	// metadata has the records of restores, and a stand-in for each queue.
	metadata *meta.State
	// beforeRestore may fail a batch.
	beforeRestore func(*courier.Restoration) error
	awaitsRoutes  bool
	view          meta.Cluster
	imported      json.RawMessage
	// active is the version that its export names, if that is above version.Fifth.
	active          version.Number
	catalogBytesMax int64
}

type machine struct {
	name   string
	state  queue.Queue
	log    [][]byte
	cold   []byte // of the first line
	sent   uint64
	frozen map[uint64][]byte
	// keepsLog has it free no entry.
	keepsLog bool
	// standIn is its group in the metadata.
	standIn ident.Group
	// isDeleted takes it out of the cluster. end is what its holder has seen of that, if anything.
	isDeleted bool
	end       *queuehost.QueueEnd
}

func (c *cluster) declare(name string, s queue.Settings) *machine {
	declare := meta.DeclareQueue{VHost: "/", Name: name, Durable: true, InitialMembers: []ident.Node{1}}
	if s.Expires > 0 {
		declare.Args = amqp.Table{"x-expires": s.Expires.Milliseconds()}
	}
	if old := c.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: name}); old != nil {
		c.order(meta.DeleteQueue{Group: old.Group})
	}
	m := &machine{name: name, frozen: map[uint64][]byte{}, standIn: c.order(declare).Result.Queue.Group}
	m.state.Spilled = func(page *cold.Spill) {
		m.cold = append(m.cold, page.Head...)
		for _, p := range page.Pieces.All {
			m.cold = append(m.cold, m.log[p.Entry-1][p.From:p.To]...)
		}
		m.cold = append(m.cold, make([]byte, int(page.Blocks().To)-len(m.cold))...)
	}
	m.apply(queue.Op{Kind: queue.Configure, Revision: 1, Settings: &s})
	c.queues = append(c.queues, m)
	return m
}

// declareUnused makes a queue whose log has yet to get its settings, as that of one which was born idle.
func (c *cluster) declareUnused(name string) *machine {
	m := c.declare(name, queue.Settings{})
	m.state, m.log = queue.Queue{}, nil
	return m
}

func (m *machine) apply(op queue.Op) {
	m.log = append(m.log, queue.EncodeEntry(1, []queue.Op{op}))
	queue.PutUnder(version.Fifth, m.log[len(m.log)-1])
	if err := m.state.Apply(uint64(len(m.log)), m.log[len(m.log)-1]); err != nil {
		panic(err)
	}
}

func (m *machine) do(c queue.Command) queue.Code {
	m.sent++
	m.apply(queue.Op{Kind: queue.Batch, Gateway: 1, First: m.sent, Heard: m.sent - 1, Commands: c.Append(nil), Format: c.Format()})
	for _, r := range m.state.Session(1).Results {
		return r.Code
	}
	return queue.OK
}

// fill publishes messages of 10 kB, and returns their labels.
func (m *machine) fill(prefix string, count int) (labels []string) {
	for n := range count {
		labels = append(labels, fmt.Sprint(prefix, n))
		m.do(queue.Command{Verb: queue.Publish, N: 10000, Data: amqp.NewMessage("", m.name, nil, fmt.Appendf(nil, "%-10000s", labels[n]))})
	}
	return labels
}

func (m *machine) spill() {
	m.apply(queue.Op{Kind: queue.Spill, First: m.state.Store().Line(queue.FreshLine).End})
}

func (m *machine) labels() (labels []string) {
	read := func(p cold.Piece) []byte {
		if p.Entry == 0 {
			return m.cold[p.From:p.To]
		}
		return m.log[p.Entry-1][p.From:p.To]
	}
	for _, payload := range m.state.Messages(read, nil) {
		labels = append(labels, labelOf(payload))
	}
	return labels
}

func labelOf(m amqp.Message) string { return strings.TrimSpace(string(m.Body()[:20])) }

// read fails for whatever the state no longer refers to, as if every entry were followed by a checkpoint.
func (m *machine) read(p cold.Piece) []byte {
	switch _, entries, blocks := m.state.Freeze().Encode(); {
	case slices.Contains(entries, p.Entry), m.keepsLog && p.Entry != 0:
		return m.log[p.Entry-1]
	case p.Entry == 0 && len(cold.SetOf(p.Extent).Minus(blocks)) == 0:
		return m.cold[p.From:p.To]
	}
	return nil
}

func (c *cluster) Queues(_ context.Context, q Query) (Catalog, error) {
	if q.Make && q.DelaysFor != "" {
		c.declare(q.Name, queue.Settings{Order: queue.Order{Delays: true}, DeadLetter: true, DeadLetterExchange: q.DelaysFor})
	}
	catalog := Catalog{Cluster: c.id, AwaitsRoutes: c.awaitsRoutes}
	for i, m := range c.queues {
		isClosed := isClosedName(m.name)
		if settings, _, _ := m.state.Settings(); !m.isDeleted && i >= int(q.NewerThan) && (q.Name == "" || q.Name == m.name) && (q.WithClosed || !isClosed) {
			record := &meta.Queue{VHost: "/", Name: m.name, Group: ident.Group(i + 1), Settings: settings, Closed: isClosed}
			catalog.Add(&meta.QueueStatus{Record: record, Members: []ident.Node{1}}, &c.view, fmt.Appendf(nil, `{"vhost":"/","name":%q}`, m.name))
		}
	}
	c.listed.Add(int64(len(catalog.Queues)))
	return catalog, nil
}

func (c *cluster) Ask(_ context.Context, q Question) (a queuehost.BackupAnswer, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.questions++; len(q.Reads) > 0 && c.beforeRead != nil {
		if err := c.beforeRead(); err != nil {
			return a, err
		}
	}
	if c.beforeAsk != nil {
		c.beforeAsk(q)
	}
	a.Run = 1 + c.restarts
	a.Ends = map[ident.Group]queuehost.QueueEnd{}
	for _, g := range q.Release {
		if end := c.queues[g-1].end; end != nil {
			a.Ends[g] = *end
		}
	}
	for _, g := range q.Freeze {
		if m := c.queues[g-1]; !m.isDeleted {
			m.frozen[q.Frozen], _, _ = m.state.Freeze().Encode()
			a.Frozen = append(a.Frozen, g)
		}
	}
	for _, g := range q.Snapshots {
		state, _, _ := c.queues[g-1].state.Freeze().Encode()
		m := c.queues[g-1]
		if kept := m.frozen[q.Frozen]; kept != nil || q.Marks {
			state = kept
		}
		if delete(m.frozen, q.Frozen); m.isDeleted && !q.Marks {
			state = nil
		}
		a.Snapshots = append(a.Snapshots, queuehost.BackupSnapshot{State: state, Term: 1})
	}
	for _, r := range q.Reads {
		data := c.queues[r.Group-1].read(r.Piece)
		a.Data, c.readBytes = append(a.Data, data), c.readBytes+len(data)
	}
	if q.Sums {
		return a.Summed(), nil
	}
	return a, nil
}

func (c *cluster) Restore(_ context.Context, r *courier.Restoration) (courier.Restored, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.beforeRestore != nil {
		if err := c.beforeRestore(r); err != nil {
			return courier.Restored{}, err
		}
	}
	for i, m := range r.Messages {
		stamp := r.Stamp
		stamp.Number += uint64(i)
		terms := m.Terms(queue.Priority{})
		if r.PassesLimit {
			terms.Options |= queue.WasOverLimit
		}
		if code := c.queues[r.Group-1].do(queue.Command{Verb: queue.Forward, N: uint64(len(amqp.Message(m.Payload).Body())), Data: m.Payload, Terms: terms, Stamp: &stamp}); code != queue.OK {
			return courier.Restored{Taken: i, Full: code == queue.Full}, nil
		}
	}
	return courier.Restored{Taken: len(r.Messages)}, nil
}

func (c *cluster) Records(context.Context) ([]*meta.RestoreRun, error) {
	runs := c.metadata.Definitions(true).Restores
	for _, run := range runs {
		fills := map[ident.Group]meta.Fill{}
		for i, m := range c.queues {
			if f, has := run.Fills[m.standIn]; has {
				fills[ident.Group(i+1)] = f
			}
		}
		run.Fills = fills
	}
	return runs, nil
}

func (c *cluster) Record(_ context.Context, cmd meta.Command) (meta.Result, error) {
	if note, ok := cmd.(meta.NoteFills); ok {
		fills := map[ident.Group]meta.Fill{}
		for g, f := range note.Fills {
			fills[c.queues[g-1].standIn] = f
		}
		note.Fills = fills
		cmd = note
	}
	out := c.order(cmd)
	if out.Err != nil {
		return out.Result, out.Err
	}
	for _, m := range c.queues {
		settings, revision, _ := m.state.Settings()
		if record := c.metadata.Queues.Record(m.standIn); record != nil && record.Settings.Still != settings.Still {
			settings.Still = record.Settings.Still
			m.apply(queue.Op{Kind: queue.Configure, Revision: revision + 1, Settings: &settings})
		}
	}
	return out.Result, nil
}

func (c *cluster) order(cmd meta.Command) meta.Outcome {
	encoded, _ := meta.EncodeCommand(cmd)
	out, _ := c.metadata.Apply(meta.Entry{CatalogBytesMax: c.catalogBytesMax, Requests: []meta.Request{{Command: encoded}}})
	return out[0]
}

func (c *cluster) Export(ctx context.Context) (json.RawMessage, error) {
	if c.beforeExport != nil {
		c.beforeExport()
	}
	catalog, err := c.Queues(ctx, Query{})
	var items []string
	for _, q := range catalog.Queues {
		items = append(items, string(q.Definition))
	}
	rules := fmt.Sprint(uint64(max(c.active, version.Fifth)))
	return json.RawMessage(`{"policy_rules":{"cluster_version":` + rules + `},` + c.routing + `"vhosts":[{"name":"/"}],"queues":[` + strings.Join(items, ",") + `]}`), err
}

func (c *cluster) Import(_ context.Context, file json.RawMessage) ([]string, error) {
	c.imported = file
	return nil, errors.New("nothing is missing")
}

func (c *cluster) Now() time.Time { return c.pass(time.Millisecond) }

func (c *cluster) Sleep(_ context.Context, d time.Duration) error {
	c.pass(d)
	return nil
}

func (c *cluster) pass(d time.Duration) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = c.now.Add(d)
	return c.now
}

// rig is a cluster and a directory of backups.
type rig struct {
	*cluster
	t          *testing.T
	dir        string
	repository *Repository
}

func newRig(t *testing.T) *rig {
	r := &rig{cluster: &cluster{id: "first", now: time.Unix(1e9, 0)}, t: t, dir: t.TempDir()}
	r.metadata = meta.Bootstrap(1, meta.Node{ID: 1, Name: "n1", Versions: version.Supported}, meta.User{Name: "admin"})
	r.useKey("")
	return r
}

// declareUnderPolicies gives the queue the settings that the export says.
func (r *rig) declareUnderPolicies(name string) *machine {
	m := r.declare(name, queue.Settings{})
	d, err := exportDefinitions(r.t.Context(), r.cluster)
	r.must(err)
	e, err := d.effects()
	r.must(err)
	m.apply(queue.Op{Kind: queue.Configure, Revision: 2, Settings: new(e.settings[hopTo("/", name)])})
	return m
}

func (r *rig) useKey(secret string) {
	dir, err := store.OpenDir(r.dir, false)
	r.must(err)
	r.repository, err = Open(dir, []byte(secret))
	r.must(err)
}

func (r *rig) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) job() *Job {
	return &Job{Cluster: r.cluster, Repository: r.repository, Parallel: 4, Patience: time.Minute}
}

func (r *rig) take() *Summary {
	r.t.Helper()
	r.readBytes = 0
	report, err := r.job().Take(r.t.Context(), TakeOptions{})
	r.must(err)
	return &report.Summary
}

func (r *rig) restore(s *Summary, o RestoreOptions) *RestoreReport {
	r.t.Helper()
	report, err := r.job().Restore(r.t.Context(), s, o)
	r.must(err)
	return report
}

// expect requires a backup of one queue to be complete, and to have just these messages.
func (r *rig) expect(s *Summary, want []string) {
	r.t.Helper()
	var got []string
	report, err := r.job().Verify(r.t.Context(), s, func(_ meta.Name, m queue.Exported) { got = append(got, labelOf(m.Payload)) })
	if r.must(err); report.State != Complete || !slices.Equal(got, want) {
		r.t.Fatalf("the backup is %s, and has %v; want %v", report.State, got, want)
	}
}

func (r *rig) prune(keep int) Deletion {
	d, err := r.repository.Delete(r.t.Context(), 2, false, func(all []*Summary) ([]*Summary, error) { return r.repository.Outdated(r.t.Context(), all, keep) })
	r.must(err)
	return d
}
