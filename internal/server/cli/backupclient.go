package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
	"github.com/drover-mq/drover/internal/server/backup"
)

const (
	// catalogPatience bounds the listing or the export of a million queues.
	catalogPatience = 5 * time.Minute
	// A node that has failed a call is passed over for shunFor, if there is another.
	shunFor = time.Minute
)

// backupClient is the backup.Cluster of a command. It spreads its calls over some nodes, and repeats those that fail.
type backupClient struct {
	nodes    []*backupNode
	turn     atomic.Uint64
	cluster  atomic.Pointer[string]
	patience time.Duration
	limiter  *rate.Limiter // of bytes
	buffers  sync.Pool
	// homes has the *backupNode that runs each ident.Node, as far as answers have shown.
	homes sync.Map
}

type backupNode struct {
	*client
	shunnedUntil atomic.Pointer[time.Time]
}

func backupClientOf(patience time.Duration, nodes ...*client) *backupClient {
	c := &backupClient{patience: patience, limiter: rate.NewLimiter(rate.Inf, queuehost.BackupReadBytes)}
	c.buffers.New = func() any { return new(bytes.Buffer) }
	for _, n := range nodes {
		c.nodes = append(c.nodes, &backupNode{client: n})
	}
	return c
}

// newBackupClient reaches the node of --url, and others with the same login.
func newBackupClient(o *operator, others []string, patience time.Duration, bytesPerSecond uint64) (*backupClient, error) {
	c := backupClientOf(patience)
	if bytesPerSecond > 0 {
		c.limiter.SetLimit(rate.Limit(bytesPerSecond))
	}
	for i, host := range append([]string{o.host}, others...) {
		if _, _, err := net.SplitHostPort(host); i > 0 && (err != nil || strings.ContainsAny(host, "/@")) {
			return nil, exitf(exitUsage, "--also takes HOST:PORT, and uses the scheme and the login of --url")
		}
		n, err := connect(o.cmd)
		if err != nil {
			return nil, err
		}
		n.base, n.host = strings.Replace(n.base, "//"+n.host, "//"+host, 1), host
		n.token = o.token // A pipe can be read only once.
		n.http.Transport.(*http.Transport).MaxIdleConnsPerHost = 2 * parallelMax
		c.nodes = append(c.nodes, &backupNode{client: n.client})
	}
	return c, nil
}

func (c *backupClient) close() {
	for _, n := range c.nodes {
		n.http.CloseIdleConnections()
	}
}

// next chooses the node for a call, which may be about some cell.
func (c *backupClient) next(about ident.Node) (n *backupNode) {
	first := c.turn.Add(1) - 1
	if home, known := c.homes.Load(about); known {
		first = uint64(slices.Index(c.nodes, home.(*backupNode)))
	}
	for i := range uint64(len(c.nodes)) {
		n = c.nodes[(first+i)%uint64(len(c.nodes))]
		if until := n.shunnedUntil.Load(); until == nil || time.Now().After(*until) {
			break
		}
	}
	n.cluster.CompareAndSwap(nil, c.cluster.Load())
	return n
}

// insist repeats a call until it succeeds or fails for good. Until some node has answered, an absent one is more likely a typing error.
func (c *backupClient) insist(ctx context.Context, about ident.Node, limit time.Duration, call func(context.Context, *backupNode) error) error {
	for firstFailure := (time.Time{}); ; {
		n := c.next(about)
		attempt, cancel := context.WithTimeout(ctx, limit)
		err := call(attempt, n)
		cancel()
		c.cluster.CompareAndSwap(nil, n.cluster.Load())
		t, mayPass := errors.AsType[*transient](err)
		if !mayPass && !refusedWith(err, web.CodeIncomplete) {
			return err
		}
		patience := c.patience
		if mayPass && t.absent && c.cluster.Load() == nil {
			patience = absentPatience
		}
		if n.shunnedUntil.Store(new(time.Now().Add(shunFor))); firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		if time.Since(firstFailure) > patience || !sleep(ctx, pollEvery) {
			return err
		}
	}
}

func post[Answer any](ctx context.Context, c *backupClient, limit time.Duration, path string, request any) (answer Answer, _ error) {
	var body bytes.Buffer
	if err := backup.Encode(&body, request); err != nil {
		return answer, err
	}
	received := c.buffers.Get().(*bytes.Buffer)
	defer c.buffers.Put(received)
	question, _ := request.(backup.Question)
	err := c.insist(ctx, question.Node, limit, func(ctx context.Context, n *backupNode) error {
		if err := n.postCBOR(ctx, path, body.Bytes(), received, &answer); err != nil {
			return err
		}
		if read, _ := any(answer).(admin.BackupRead); read.IsLocal {
			c.homes.Store(question.Node, n)
		}
		return nil
	})
	return answer, err
}

// postCBOR decodes the answer into doc, after it has read it into a buffer.
func (c *client) postCBOR(ctx context.Context, path string, body []byte, received *bytes.Buffer, doc any) error {
	resp, err := c.send(ctx, http.MethodPost, path, encoded(body), backup.ContentType)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	received.Reset()
	if _, err := received.ReadFrom(resp.Body); err != nil {
		return c.unreachable(err)
	}
	if backup.Decode(received.Bytes(), doc) != nil {
		return fmt.Errorf("%s does not answer as this release of Drover does", c.host)
	}
	return nil
}

// pace waits until so many bytes are within the limit.
func (c *backupClient) pace(ctx context.Context, bytes int) (err error) {
	for ; bytes > 0 && err == nil; bytes -= c.limiter.Burst() {
		err = c.limiter.WaitN(ctx, min(bytes, c.limiter.Burst()))
	}
	return err
}

func (c *backupClient) Queues(ctx context.Context, q backup.Query) (backup.Catalog, error) {
	return post[backup.Catalog](ctx, c, catalogPatience, admin.BackupQueuesPath, q)
}

func (c *backupClient) Ask(ctx context.Context, q backup.Question) (queuehost.BackupAnswer, error) {
	answer, err := post[admin.BackupRead](ctx, c, callPatience, admin.BackupReadPath, q)
	if err != nil || q.IsUrgent {
		return answer.BackupAnswer, err
	}
	bytes := 0
	for _, data := range answer.Data {
		bytes += len(data)
	}
	return answer.BackupAnswer, c.pace(ctx, bytes)
}

func (c *backupClient) Restore(ctx context.Context, r *courier.Restoration) (courier.Restored, error) {
	bytes := 0
	for _, m := range r.Messages {
		bytes += len(m.Payload)
	}
	if err := c.pace(ctx, bytes); err != nil {
		return courier.Restored{}, err
	}
	return post[courier.Restored](ctx, c, 2*callPatience, admin.RestorePath, r)
}

func (c *backupClient) Records(ctx context.Context) ([]*meta.RestoreRun, error) {
	answer, err := post[admin.RestoreRecord](ctx, c, catalogPatience, admin.RestoreRecordPath, []byte{})
	return answer.Runs, err
}

func (c *backupClient) Record(ctx context.Context, cmd meta.Command) (meta.Result, error) {
	request, err := meta.EncodeCommand(cmd)
	if err != nil {
		return meta.Result{}, err
	}
	answer, err := post[admin.RestoreRecord](ctx, c, callPatience, admin.RestoreRecordPath, request)
	return answer.Result, err
}

func (c *backupClient) Retained(ctx context.Context, q meta.RetainedQuery) (meta.RetainedPage, error) {
	return post[meta.RetainedPage](ctx, c, callPatience, admin.BackupRetainedPath, q)
}

func (c *backupClient) Export(ctx context.Context) (doc json.RawMessage, _ error) {
	err := c.insist(ctx, 0, catalogPatience, func(ctx context.Context, n *backupNode) error {
		return n.get(ctx, apiPath("definitions")+"?server_named=true", &doc)
	})
	return doc, err
}

func (c *backupClient) Import(ctx context.Context, file json.RawMessage) ([]string, error) {
	var doc rabbit.Imported
	err := c.insist(ctx, 0, definitionsPatience, func(ctx context.Context, n *backupNode) (err error) {
		doc, err = n.importFile(ctx, "", file)
		return err
	})
	return doc.Skipped, err
}

func (*backupClient) Now() time.Time { return time.Now() }

func (*backupClient) Sleep(ctx context.Context, d time.Duration) error {
	sleep(ctx, d)
	return ctx.Err()
}
