package admin

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	clusterversion "github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
	"github.com/drover-mq/drover/internal/server/backup"
)

// The paths that `drover backup` and `drover restore` post to. Their bodies and answers are CBOR.
const (
	BackupQueuesPath   = "/v1/backup/queues"
	BackupReadPath     = "/v1/backup/read"
	BackupRetainedPath = "/v1/backup/retained"
	RestorePath        = "/v1/backup/restore"
	RestoreRecordPath  = "/v1/backup/record"
)

const (
	// restorationBytesMax has room for a batch that ends with the largest message.
	restorationBytesMax = 132 << 20
	recordBytesMax      = 4 << 20
	auditTextMax        = 2 << 10
)

// KnownVersionHeader, in a request, has the newest cluster version that the command knows. Commands before v0.8.0 do not send it.
const KnownVersionHeader = "Drover-Known-Version"

const useOwnRelease = "Repeat it with the `drover` command of the node's own release, which reads the backups of all earlier ones too"

// checkCommand refuses a command that may not know all that the cluster stores, since it would leave the rest out without a word.
func checkCommand(r *http.Request, active clusterversion.Number) error {
	if active.IsOutdated() {
		return web.Errorf(http.StatusServiceUnavailable, "%w", clusterversion.ErrOutdated)
	}
	known, _ := strconv.ParseUint(r.Header.Get(KnownVersionHeader), 10, 64) // Zero is older than any.
	if known < uint64(active) {
		return web.Errorf(http.StatusBadRequest, "this command is of an older release than the node, and could leave out some of what the cluster stores. %s", useOwnRelease)
	}
	return nil
}

// cborHandler serves one of those paths.
func cborHandler[Request, Answer any](s *server, bytesMax int64, serve func(*http.Request, *Request) (Answer, error)) web.Func {
	return func(r *http.Request) (any, error) {
		if err := checkCommand(r, s.metadata.Cluster().Upgrade.Active); err != nil {
			return nil, err
		}
		bodyBytes := bytesMax
		if r.ContentLength >= 0 {
			bodyBytes = min(r.ContentLength, bytesMax)
		}
		release, err := s.uploads.reserve(r.Context(), bodyBytes)
		if err != nil {
			return nil, err
		}
		defer release()
		body, request := bytes.NewBuffer(make([]byte, 0, bodyBytes+bytes.MinRead)), new(Request)
		_, err = body.ReadFrom(watchedBody{http.MaxBytesReader(nil, r.Body, bytesMax), release})
		if err != nil {
			return nil, web.Errorf(http.StatusBadRequest, "the body is not what `drover backup` and `drover restore` send: %v", err)
		}
		if backup.Decode(body.Bytes(), request) != nil {
			return nil, web.Errorf(http.StatusBadRequest, "this node cannot read what the command sends, so it would fail again. %s", useOwnRelease)
		}
		answer, err := serve(r, request)
		if err == nil {
			err = web.Wanted(r.Context())
		}
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", backup.ContentType)
			w.Header().Set("Cache-Control", "no-store")
			web.LimitTransfer(w)
			_ = backup.Encode(w, answer) // It fails only if the client has gone.
		}), err
	}
}

func (s *server) backupQueues(r *http.Request, q *backup.Query) (c backup.Catalog, _ error) {
	if q.Audit != "" {
		if _, err := s.do(r, meta.Note{By: requester(r), Action: fmt.Sprintf("backup: %.*s", auditTextMax, q.Audit)}); err != nil {
			return c, err
		}
	}
	if q.Make {
		if err := s.makeUndefinedQueue(r, q); err != nil {
			return c, err
		}
	}
	cluster := s.metadata.Cluster()
	c.Cluster, c.AwaitsRoutes = fmt.Sprint(cluster.ID), cluster.AwaitsRoutes(time.Now())
	for status, err := range s.metadata.EachQueue(r.Context(), meta.QueueQuery{VHost: q.VHost, Name: q.Name, NewerThan: q.NewerThan, WithClosed: q.WithClosed}) {
		if err != nil {
			return c, err
		}
		definition, _ := rabbit.ExportQueue(status.Record) // If that fails for a queue of the backup, so does its export.
		c.Add(&status, cluster, definition)
	}
	return c, nil
}

func (s *server) makeUndefinedQueue(r *http.Request, q *backup.Query) error {
	if delays := strings.HasPrefix(q.Name, meta.DelayQueuePrefix); delays != (q.DelaysFor != "") || !delays && q.Name != meta.QuarantineQueue {
		return web.Errorf(http.StatusBadRequest, "a restore makes queue %q only from its definition", q.Name)
	}
	_, err := s.do(r, meta.DeclareQueue{VHost: q.VHost, Name: q.Name, Durable: true, DelaysFor: q.DelaysFor})
	return err
}

// BackupRead is the answer at BackupReadPath.
type BackupRead struct {
	queuehost.BackupAnswer
	// IsLocal says that the question was for a cell of the asked node, which is then the best one to ask for that cell.
	IsLocal bool
}

func (s *server) backupRead(r *http.Request, q *backup.Question) (BackupRead, error) {
	n, known := s.metadata.Cluster().Node(q.Node)
	if !known || n.Down {
		return BackupRead{}, nil
	}
	answer, err := s.local.AskForBackup(r.Context(), q.Node, q.BackupQuestion)
	return BackupRead{answer, n.Name == s.name}, err
}

func (s *server) backupRetained(r *http.Request, q *meta.RetainedQuery) (*meta.RetainedPage, error) {
	return s.metadata.Retained(r.Context(), *q)
}

func (s *server) restore(r *http.Request, batch *courier.Restoration) (none courier.Restored, _ error) {
	if len(batch.Messages) > backup.BatchMessages || !backup.IsSource(batch.Stamp.Source) {
		return none, web.Errorf(http.StatusBadRequest, "a restore sends at most %d messages at once, under a source of its own", backup.BatchMessages)
	}
	for i, m := range batch.Messages {
		if _, err := amqp.Message(m.Payload).Properties(); err != nil {
			return none, web.Errorf(http.StatusBadRequest, "message %d is malformed: %v", i+1, err)
		}
	}
	return s.api.Broker.Restore(r.Context(), batch)
}

// RestoreRecord is the answer at RestoreRecordPath. The request is an encoded command, or empty to read the records.
type RestoreRecord struct {
	Result meta.Result
	Runs   []*meta.RestoreRun
}

func (s *server) restoreRecord(r *http.Request, encoded *[]byte) (answer RestoreRecord, err error) {
	if len(*encoded) == 0 {
		d, err := s.metadata.Definitions(r.Context(), true)
		if err != nil {
			return answer, err
		}
		return RestoreRecord{Runs: d.Restores}, nil
	}
	cmd, _ := meta.DecodeCommand(*encoded) // What cannot be decoded is none of these.
	switch c := cmd.(type) {
	case meta.BeginRestore, meta.NoteFills, meta.RestoreRetained, meta.BringRetained:
	case meta.PutRetained:
		if err := meta.CheckDevices(s.metadata.Cluster().Upgrade.Active); err != nil {
			return answer, err
		}
	case meta.EndRestore:
		c.By = requester(r)
		cmd = c
	default:
		return answer, web.Errorf(http.StatusBadRequest, "the body is not what `drover restore` sends")
	}
	answer.Result, err = s.metadata.Do(r.Context(), cmd)
	return answer, err
}
