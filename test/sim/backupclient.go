package sim

import (
	"context"
	"encoding/json"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/server/backup"
)

// backupClient is a backup.Cluster. Package backup blocks, so it runs as a coroutine, which simulated events resume.
type backupClient struct {
	c       *cluster
	suspend func(struct{}) bool
	resume  func() (struct{}, bool)
}

func (c *cluster) runBackupClient(script func(*backupClient)) {
	k := &backupClient{c: c}
	k.resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
		k.suspend = suspend
		script(k)
	})
	k.resume()
}

// callNode reports false if the node does not answer in time.
func callNode[T any](k *backupClient, n *node, start func(done func(T, error))) (answer T, ok bool) {
	if n == nil {
		return answer, false
	}
	isOver := false
	finish := func(given T, answered bool) {
		if !isOver {
			isOver, answer, ok = true, given, answered
			k.resume()
		}
	}
	k.c.After(3*time.Second, func() { finish(*new(T), false) })
	n.loop.Post(func() {
		start(func(given T, err error) { k.c.After(k.c.shape.netDelay, func() { finish(given, err == nil) }) })
	})
	k.suspend(struct{}{})
	return answer, ok
}

func (k *backupClient) Queues(ctx context.Context, q backup.Query) (catalog backup.Catalog, _ error) {
	for {
		n := k.c.any(k.c.serving)
		var known *meta.Cluster
		list, ok := callNode(k, n, func(done func(*meta.QueueList, error)) {
			known = n.Feed.Cluster()
			n.Feed.Queues(meta.QueueQuery{VHost: q.VHost, Name: q.Name, NewerThan: q.NewerThan, WithClosed: q.WithClosed}, done)
		})
		if ok {
			for i := range list.Queues {
				catalog.Add(&list.Queues[i], known, nil)
			}
			return catalog, nil
		}
		_ = k.Sleep(ctx, 100*time.Millisecond)
	}
}

func (k *backupClient) Ask(ctx context.Context, q backup.Question) (queuehost.BackupAnswer, error) {
	if len(q.Reads) > 0 && len(k.c.pipelines()) > 0 { // A slow store gives workers time between two captures.
		_ = k.Sleep(ctx, k.c.between(0, 700*time.Millisecond))
	}
	n := k.c.any(func(n *node) bool { return n.running() && n.Mesh.Self() == q.Node })
	if q.Hold > 0 {
		k.c.counts["holds of dead letters"]++
	}
	answer, _ := callNode(k, n, func(done func(queuehost.BackupAnswer, error)) {
		n.Queues.AnswerBackup(q.BackupQuestion, func(a queuehost.BackupAnswer) { done(a, nil) })
	})
	return answer, nil
}

func (k *backupClient) Restore(_ context.Context, r *courier.Restoration) (courier.Restored, error) {
	n := k.c.any(k.c.serving)
	answer, _ := callNode(k, n, func(done func(courier.Restored, error)) { n.Broker.Restore(r, done) })
	return answer, nil
}

// insistOn repeats a call through any node until one answers it.
func insistOn[T any](ctx context.Context, k *backupClient, start func(*node, func(T, error))) T {
	for {
		n := k.c.any(k.c.serving)
		if answer, ok := callNode(k, n, func(done func(T, error)) { start(n, done) }); ok {
			return answer
		}
		_ = k.Sleep(ctx, 100*time.Millisecond)
	}
}

func (k *backupClient) Records(ctx context.Context) ([]*meta.RestoreRun, error) {
	return insistOn(ctx, k, func(n *node, done func(*meta.Definitions, error)) { n.Feed.Definitions(true, done) }).Restores, nil
}

func (k *backupClient) Record(ctx context.Context, cmd meta.Command) (meta.Result, error) {
	return insistOn(ctx, k, func(n *node, done func(meta.Result, error)) { n.Feed.Do(cmd, done) }), nil
}

func (k *backupClient) Retained(ctx context.Context, q meta.RetainedQuery) (meta.RetainedPage, error) {
	return *insistOn(ctx, k, func(n *node, done func(*meta.RetainedPage, error)) { n.Feed.Retained(q, done) }), nil
}

// Export has only the queue that is restored. The storm Imports covers definitions.
func (*backupClient) Export(context.Context) (json.RawMessage, error) {
	const rules = `"policy_rules":{"cluster_version":5},`
	return json.RawMessage(`{` + rules + `"vhosts":[{"name":"/"}],"queues":[{"vhost":"/","name":"` + savedQueue + `"}]}`), nil
}

func (k *backupClient) Import(context.Context, json.RawMessage) ([]string, error) {
	k.c.failf("a restore into another queue imports definitions")
	return nil, nil
}

func (k *backupClient) Now() time.Time { return time.Unix(0, 0).Add(k.c.Now()) }

func (k *backupClient) Sleep(_ context.Context, d time.Duration) error {
	k.c.After(d, func() { k.resume() })
	k.suspend(struct{}{})
	return nil
}

// bucket is a backup.Store.
type bucket map[string][]byte

func (b bucket) Put(_ context.Context, name string, data []byte) error {
	b[name] = slices.Clone(data)
	return nil
}

func (b bucket) Get(_ context.Context, name string, offset, bytes int64) ([]byte, error) {
	data, exists := b[name]
	if !exists {
		return nil, fs.ErrNotExist
	}
	return slices.Clone(data[offset:min(offset+bytes, int64(len(data)))]), nil
}

func (b bucket) List(_ context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for path, data := range b {
		if name, isInside := strings.CutPrefix(path, folder+"/"); isInside {
			sizes[name] = int64(len(data))
		}
	}
	return sizes, nil
}

func (b bucket) Delete(_ context.Context, name string) error {
	delete(b, name)
	return nil
}
