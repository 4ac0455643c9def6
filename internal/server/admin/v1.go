package admin

import (
	"bufio"
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// localPatience bounds a question to this node or to a queue's copies.
const localPatience = 10 * time.Second

func (s *server) v1() []web.Route {
	return []web.Route{
		web.Get("/v1/status", s.status),
		{Pattern: "GET /v1/queues", Role: auth.Management, Handler: web.Func(s.queues)}, // A team sees its own vhosts.
		{Pattern: "GET /v1/drops", Role: auth.Management, Handler: web.Func(s.drops)},
		{Pattern: "GET /v1/top", Role: auth.Management, Handler: web.Func(s.top)},
		web.Get("/v1/replicas", s.replicas),
		web.Get("/v1/state-hashes", s.stateHashes),
		web.Get("/v1/explain", s.explain),
		web.Get("/v1/drains", s.drains),
		web.Get("/v1/audit", s.audit),
		{Pattern: "GET /v1/openapi.yaml", Role: auth.Monitoring, Handler: http.HandlerFunc(serveOpenAPI)},
		// These two change nothing, but take the same body as the commands. Only an administrator can add a stop lease.
		{Pattern: "POST /v1/drain/preview", Role: auth.Monitoring, Handler: web.Func(s.preview)},
		{Pattern: "POST /v1/safe-to-stop", Role: auth.Monitoring, Handler: web.Func(s.safeToStop)},
		web.Admin("POST /v1/drain", s.drain),
		web.Admin("POST /v1/undrain", s.onNodes(func(sel meta.Selection, by string) meta.Command {
			return meta.Undrain{Selection: sel, By: by}
		})),
		web.Admin("POST /v1/proceed-without", s.proceedWithout),
		web.Admin("POST /v1/remove", s.remove),
		web.Admin("POST /v1/set-aside/delete", s.deleteSetAside),
		web.Admin("POST /v1/admit", s.onNodes(func(sel meta.Selection, by string) meta.Command {
			return meta.Admit{Selection: sel, By: by}
		})),
		web.Admin("POST /v1/maintenance/on", s.onNodes(func(sel meta.Selection, by string) meta.Command {
			return meta.SetMaintenance{Selection: sel, On: true, By: by}
		})),
		web.Admin("POST /v1/maintenance/off", s.onNodes(func(sel meta.Selection, by string) meta.Command {
			return meta.SetMaintenance{Selection: sel, By: by}
		})),
		web.Admin("POST /v1/moves", s.moves),
		web.Admin("POST /v1/upgrade/finalize", s.finalize),
		web.Admin("POST /v1/recover", s.recover),
		web.Admin("POST /v1/salvage", s.salvage),
		web.Admin("POST "+BackupQueuesPath, cborHandler(s, web.BodyBytesMax, s.backupQueues)),
		web.Admin("POST "+BackupReadPath, cborHandler(s, web.BodyBytesMax, s.backupRead)),
		web.Admin("POST "+BackupRetainedPath, cborHandler(s, web.BodyBytesMax, s.backupRetained)),
		web.Admin("POST "+RestorePath, cborHandler(s, restorationBytesMax, s.restore)),
		web.Admin("POST "+RestoreRecordPath, cborHandler(s, recordBytesMax, s.restoreRecord)),
		web.Admin("POST "+ImportStepPath, cborHandler(s, ImportStepBytesMax, s.importStep)),
	}
}

//go:embed openapi.yaml
var openAPI []byte

func serveOpenAPI(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(openAPI)
}

func (s *server) status(r *http.Request) (any, error) {
	if err := s.metadataWaits(); err != nil {
		return nil, s.noStatus(err)
	}
	status, err := s.metadata.Status(r.Context())
	if err != nil {
		return nil, s.noStatus(cmp.Or(s.metadataWaits(), err))
	}
	doc := Status{*status, groupBlocked(status.Blocked, status.Causes...)}
	doc.AddWarnings(s.health.MachineWarnings()) // The leader may not have heard the latest.
	if web.Flag(r, "brief") {                   // for those who poll: the groups say the same in far fewer bytes
		doc.Blocked = nil
	}
	doc.Nodes, doc.Blocked = web.List(doc.Nodes), web.List(doc.Blocked)
	return doc, nil
}

// noStatus adds what this node knows by itself to the error of a status request.
func (s *server) noStatus(err error) error {
	refusal := *web.AsError(err)
	message := s.name + ": " + refusal.Reason + ". " + meta.NoLeaderRemedy
	// A leader that is only busy raises no warning, and needs no recovery.
	if missesMostVoters := strings.HasSuffix(s.health.Message(health.NoMetadata, ""), meta.NoLeaderLastResort); missesMostVoters {
		message += meta.NoLeaderLastResort
	}
	silence := health.Warning{Code: health.NoMetadata, Severity: health.Critical, Message: message, Nodes: []string{s.name}}
	refusal.Health, refusal.Warnings = health.Critical, health.Merge(append([]health.Warning{silence}, s.health.MachineWarnings()...))
	return &refusal
}

func (s *server) queues(r *http.Request) (any, error) {
	offset, offsetErr := web.Count(r, "offset", 0)
	limit, limitErr := web.Count(r, "limit", 0)
	if err := cmp.Or(offsetErr, limitErr); err != nil {
		return nil, err
	}
	query := r.URL.Query()
	if err := s.checkFilters(r, query.Get("vhost"), query.Get("node")); err != nil {
		return nil, err
	}
	sort := query.Get("sort")
	if sort != "" && sort != "name" && !slices.Contains(meta.QueueSorts(), sort) {
		return nil, web.Errorf(http.StatusBadRequest, "sort must be name, or one of %s", strings.Join(meta.QueueSorts(), ", "))
	}
	selection := meta.QueueQuery{
		VHost: query.Get("vhost"), Search: query.Get("search"), Node: query.Get("node"),
		Troubled: web.Flag(r, "troubled"), Sort: sort, Reverse: web.Flag(r, "reverse"), Offset: offset, Limit: limit,
		Brief: true,
	}
	if isInOrder := (sort == "" || sort == "name") && !selection.Reverse; isInOrder && offset == 0 && limit == 0 {
		return s.allQueues(r, selection)
	}
	list, err := s.listQueues(r, selection)
	if err != nil {
		return nil, err
	}
	doc := Queues{make([]Queue, len(list.Queues)), list.Total}
	down := downNodes(s.metadata.Cluster())
	for i, q := range list.Queues {
		doc.Queues[i] = newQueue(q, down)
	}
	return doc, nil
}

// allQueues encodes a list as its parts come, and keeps it in small pieces. As one slice, a million queues take gigabytes.
func (s *server) allQueues(r *http.Request, query meta.QueueQuery) (any, error) {
	const pieceBytes = 256 << 10
	var pieces [][]byte
	piece, total := []byte(`{"queues":[`), 0
	down := downNodes(s.metadata.Cluster())
	for q, err := range s.api.EachQueue(r, query) {
		if err != nil {
			return nil, err
		}
		text, err := json.Marshal(newQueue(q, down))
		if err != nil {
			return nil, err
		}
		if len(piece)+len(text) >= pieceBytes {
			pieces, piece = append(pieces, piece), make([]byte, 0, pieceBytes)
		}
		if total++; total > 1 {
			piece = append(piece, ',')
		}
		piece = append(piece, text...)
	}
	pieces = append(pieces, fmt.Appendf(piece, "],\"total\":%d}\n", total))
	return web.Pieces(func(out *bufio.Writer) {
		for _, piece := range pieces {
			_, _ = out.Write(piece) // It fails only if the client has gone.
		}
	}), nil
}

// pageMax is the most queues that one brief question to the metadata asks for.
const pageMax = meta.PartItems

// listQueues gathers a long list in parts.
func (s *server) listQueues(r *http.Request, query meta.QueueQuery) (*meta.QueueList, error) {
	if query.Limit > 0 && query.Limit <= pageMax {
		return s.api.Queues(r, query)
	}
	var all []meta.QueueStatus
	for q, err := range s.api.EachQueue(r, query) {
		if err != nil {
			return nil, err
		}
		all = append(all, q)
	}
	return query.PageOf(all), nil
}

// checkFilters refuses a mistyped name, whose empty list would read as "it holds nothing".
// To a team, another's vhost does not exist.
func (s *server) checkFilters(r *http.Request, vhost, node string) error {
	cluster := s.metadata.Cluster()
	if vhost != "" && (!cluster.HasVHost(vhost) || !s.api.Sees(r, vhost)) {
		return web.Errorf(http.StatusNotFound, "there is no vhost %q. `drover vhost list` shows them", vhost)
	}
	if node != "" && !slices.ContainsFunc(cluster.Nodes, func(n meta.Node) bool { return n.Name == node }) {
		return web.Errorf(http.StatusNotFound, "there is no node %q. `drover status` shows them", node)
	}
	return nil
}

func (s *server) replicas(r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), localPatience)
	defer cancel()
	copies, err := s.local.Inventory(ctx)
	if err != nil {
		return nil, err
	}
	return NewReplicas(copies, s.metadata.Cluster().NodeName), nil
}

func (s *server) stateHashes(r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), localPatience)
	defer cancel()
	hashes, err := s.local.StateHashes(ctx)
	return StateHashes{web.List(hashes)}, err
}

func (s *server) queue(ctx context.Context, vhost, name string) (*meta.QueueStatus, error) {
	q, err := s.metadata.Queue(ctx, vhost, name)
	if meta.KindOf(err) == meta.NotFound {
		return nil, web.Errorf(http.StatusNotFound,
			"there is no queue %q in vhost %q. `drover queues --search TEXT` looks in every vhost", name, vhost)
	}
	return q, err
}

func (s *server) explain(r *http.Request) (any, error) {
	vhost, name := cmp.Or(r.URL.Query().Get("vhost"), "/"), r.URL.Query().Get("queue")
	if name == "" {
		return nil, web.Errorf(http.StatusBadRequest, "name the queue: /v1/explain?queue=NAME")
	}
	if err := s.metadataWaits(); err != nil {
		return nil, err
	}
	q, err := s.queue(r.Context(), vhost, name)
	if err != nil {
		return nil, cmp.Or(s.metadataWaits(), err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), localPatience)
	defer cancel()
	told, err := s.local.Explain(ctx, q.Record.Group, q.Members)
	if err != nil {
		// A queue that cannot answer is the one most in need of explaining.
		told = Explanation{Next: "unknown, because its copies did not answer: " + err.Error()}
	}
	doc := newExplained(*q, told, s.metadata.Cluster())
	if doc.Next == nothingToDo || strings.HasPrefix(doc.Next, waitFor) {
		doc.Next = cmp.Or(s.nextRepair(r.Context(), q), doc.Next)
	}
	if doc.Next == nothingToDo && q.Stats.Dead > 0 {
		doc.Next = "pass on its dead letters. If they stay, a queue that they go to is full or unavailable, or their route is missing"
	}
	doc.Drops = s.dropsOfQueue(r, vhost, q.Record.FirstName())
	return doc, nil
}

const nothingToDo, waitFor = "nothing to do", "wait: "

// nextRepair says when the copy that a queue has on a dead node will be replaced. It is empty if there is none, or if the queue has a worse problem.
func (s *server) nextRepair(ctx context.Context, q *meta.QueueStatus) string {
	down := slices.DeleteFunc(downNodes(s.metadata.Cluster()), func(name string) bool { return !slices.Contains(q.Desired, name) })
	if len(down) == 0 || q.State == "blocked" {
		return ""
	}
	status, err := s.metadata.Status(ctx)
	if err != nil {
		return waitFor + "node " + down[0] + " is down"
	}
	var steps []string
	for _, n := range status.Nodes {
		if slices.Contains(down, n.Name) {
			steps = append(steps, "node "+n.Name+" is down, and "+status.RepairOf(n))
		}
	}
	return waitFor + strings.Join(steps, "; ")
}

// members is rabbit.API.Members.
func (s *server) members(ctx context.Context, q *meta.QueueStatus) (members []rabbit.Member, _ error) {
	ctx, cancel := context.WithTimeout(ctx, localPatience)
	defer cancel()
	told, err := s.local.Explain(ctx, q.Record.Group, q.Members)
	for _, c := range told.Copies {
		members = append(members, rabbit.Member{
			Node: s.metadata.Cluster().NodeName(c.Node), Answered: c.Answered, Votes: c.Voter, Leads: c.Node == told.Leader,
			Term: c.Term, LastIndex: c.LastIndex,
		})
	}
	return members, err
}

func newExplained(q meta.QueueStatus, told Explanation, cluster *meta.Cluster) Explained {
	doc := Explained{Queue: newQueue(q, downNodes(cluster)), Next: told.Next, Remedy: q.Remedy, Copies: []ExplainedCopy{}, Recent: web.List(told.Recent)}
	// The leader knows only its placement, and not why that has yet to change.
	if q.Reason == meta.Wrecked {
		doc.Next = meta.WreckRemedy(q.VHost, q.Name)
	} else if told.Next == (reconcile.Step{}).String() {
		if doc.Next = nothingToDo; q.Reason != "" {
			doc.Next = waitFor + q.Reason
		}
	}
	for _, c := range told.Copies {
		node, _ := cluster.Node(c.Node)
		doc.Copies = append(doc.Copies, ExplainedCopy{
			Node: cluster.NodeName(c.Node), Zone: node.Zone, Rack: node.Rack, Role: c.role(told.Leader),
			Desired: slices.Contains(q.Record.Desired, c.Node), Answered: c.Answered, IsDown: node.Down,
			Term: c.Term, LastIndex: c.LastIndex, Lag: c.Lag, LackingBytes: c.LackingBytes,
		})
	}
	return doc
}

func (c CopyState) role(leader ident.Node) string {
	switch {
	case c.Replica == 0:
		return "none"
	case !c.Voter:
		return "learner"
	case c.Node == leader:
		return "leader"
	}
	return "follower"
}

func (s *server) audit(r *http.Request) (any, error) {
	entries, err := s.metadata.Audit(r.Context())
	if auth.RoleOf(web.User(r).Tags) < auth.Administrator {
		entries = slices.DeleteFunc(slices.Clone(entries), func(e meta.AuditEntry) bool { return e.OfAccess })
	}
	return Audit{web.List(entries)}, err
}

func (s *server) readDrain(r *http.Request) (meta.Drain, error) {
	var req DrainRequest
	if err := web.ReadStrict(r, &req); err != nil {
		return meta.Drain{}, err
	}
	sel, err := s.resolve(req.Selection)
	return meta.Drain{Selection: sel, AllowSharedRacks: req.AllowSharedRacks, By: requester(r)}, err
}

func (s *server) preview(r *http.Request) (any, error) {
	drain, err := s.readDrain(r)
	if err != nil {
		return nil, err
	}
	preview, err := s.metadata.PreviewDrain(r.Context(), drain)
	if err != nil {
		return nil, err
	}
	doc := Preview{*preview, groupBlocked(preview.Blocked, preview.Causes...), s.metadata.Cluster().MovesPaused}
	doc.SharedRacks = web.List(doc.SharedRacks)
	doc.Draining, doc.Nodes, doc.Blocked = web.List(doc.Draining), web.List(doc.Nodes), web.List(doc.Blocked)
	return doc, nil
}

// drain refuses what its preview shows to be unwise. The cluster may change between
// the two, which is harmless: a drain that stops fitting waits.
func (s *server) drain(r *http.Request) (any, error) {
	drain, err := s.readDrain(r)
	if err != nil {
		return nil, err
	}
	preview, err := s.metadata.PreviewDrain(r.Context(), drain)
	if err != nil {
		return nil, err
	}
	if refusal := preview.Refusal(drain.AllowSharedRacks); refusal != nil {
		s.log.Warn("an operator's command failed", "request", r.Pattern, "by", requester(r), "error", refusal)
		return nil, refusal
	}
	return s.do(r, drain)
}

func (s *server) safeToStop(r *http.Request) (any, error) {
	sel, err := s.readSelection(r)
	if err != nil {
		return nil, err
	}
	question := meta.StopQuestion{Selection: sel}
	if r.URL.Query().Has("lease") {
		lease, err := time.ParseDuration(r.URL.Query().Get("lease"))
		if err != nil || lease < 0 || lease > meta.StopLeaseMax {
			return nil, web.Errorf(http.StatusBadRequest, "lease must be a duration from 0s to %v, such as 90s", meta.StopLeaseMax)
		}
		if auth.RoleOf(web.User(r).Tags) < auth.Administrator {
			return nil, web.Errorf(http.StatusForbidden, "only a user with the tag administrator may take or end a stop lease")
		}
		question.Lease = &lease
	}
	verdict, err := s.metadata.SafeToStop(r.Context(), question)
	if err != nil {
		return nil, err
	}
	doc := StopVerdict{*verdict, groupBlocked(verdict.Queues, verdict.Causes...)}
	doc.Nodes, doc.Queues, doc.Leaseholders = web.List(doc.Nodes), web.List(doc.Queues), web.List(doc.Leaseholders)
	return doc, nil
}

func (s *server) readSelection(r *http.Request) (meta.Selection, error) {
	var body Selection
	if err := web.ReadStrict(r, &body); err != nil {
		return meta.Selection{}, err
	}
	return s.resolve(body)
}

func (s *server) resolve(body Selection) (meta.Selection, error) {
	sel := meta.Selection{Nodes: body.Nodes, Racks: body.Racks, Zones: body.Zones}
	if body.Rack != "" {
		sel.Racks = append(sel.Racks, body.Rack)
	}
	if body.Zone != "" {
		sel.Zones = append(sel.Zones, body.Zone)
	}
	if sel.Empty() {
		return sel, web.Errorf(http.StatusBadRequest, `say which nodes: {"nodes": ["n1"]}, {"racks": ["r1"]} or {"zones": ["z1"]}`)
	}
	return sel, nil
}

// onNodes makes the handler of a command that takes a Selection.
func (s *server) onNodes(command func(sel meta.Selection, by string) meta.Command) web.Func {
	return func(r *http.Request) (any, error) {
		sel, err := s.readSelection(r)
		if err != nil {
			return nil, err
		}
		return s.do(r, command(sel, requester(r)))
	}
}

func (s *server) finalize(r *http.Request) (any, error) {
	if err := web.ReadStrict(r, new(struct{})); err != nil {
		return nil, err
	}
	return s.do(r, meta.Finalize{By: requester(r)})
}

func (s *server) moves(r *http.Request) (any, error) {
	var req MovesRequest
	if err := web.ReadStrict(r, &req); err != nil {
		return nil, err
	}
	if req.Paused == nil && req.BytesPerSecond == nil && req.Pace == "" || req.BytesPerSecond != nil && *req.BytesPerSecond < 0 {
		return nil, web.Errorf(http.StatusBadRequest, `give "paused", a "pace", or a "bytes_per_second_limit" from 0 up`)
	}
	command := meta.SetMoves{Paused: req.Paused, BytesPerSecond: req.BytesPerSecond, By: requester(r)}
	if req.Pace != "" {
		pace, err := sched.ParsePace(req.Pace)
		if err != nil {
			return nil, web.Errorf(http.StatusBadRequest, "%v", err)
		}
		command.Pace = &pace
	}
	return s.do(r, command)
}

func (s *server) do(r *http.Request, command meta.Command) (any, error) {
	result, err := s.metadata.Do(r.Context(), command)
	if err != nil {
		if !errors.Is(err, context.Canceled) {
			s.log.Warn("an operator's command failed", "request", r.Pattern, "by", requester(r), "error", err)
		}
		return nil, err
	}
	if result.Changed {
		s.log.Info("an operator's command was accepted", "request", r.Pattern, "by", requester(r), "nodes", result.Nodes)
	}
	return Outcome{result.Changed, web.List(result.Nodes)}, nil
}

// requester says who asked, for the record. Forwarding headers are ignored,
// since anyone can write them.
func requester(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return web.User(r).Name + "@" + host
}
