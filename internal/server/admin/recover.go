package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// RecoverRequest is the body of POST /v1/recover.
type RecoverRequest struct {
	Queues []QueueName `json:"queues,omitempty"`
	// AllBlocked selects every queue that has lost its majority.
	AllBlocked bool `json:"all_blocked,omitempty"`
	// Without AcceptLoss nothing is changed.
	AcceptLoss bool `json:"accept_loss,omitempty"`
	// RecreateEmpty extends that to queues of which no copy answers.
	RecreateEmpty bool `json:"recreate_empty,omitempty"`
	// NoOtherNodes is the operator's word that the status lists every machine. Without it, a queue with UnknownCopies is not emptied.
	NoOtherNodes bool `json:"no_other_nodes,omitempty"`
}

// Recoveries is the document of POST /v1/recover.
type Recoveries struct {
	Queues []Recovery `json:"queues"`
}

// Recovery is what recovering one queue, or the metadata, would mean or meant.
type Recovery struct {
	VHost string `json:"vhost"`
	Name  string `json:"name"`
	// Survivor is the node with the best copy that answers, if there is one.
	Survivor string `json:"survivor"`
	// Messages are in that copy. It is nil if that depends on UnappliedEntries or LackingBytes.
	Messages *int `json:"messages,omitempty"`
	// AppliedMessages were in it at ArrivedAsOf, and it knows of every message that had reached the queue by then.
	AppliedMessages int       `json:"applied_messages"`
	ArrivedAsOf     time.Time `json:"arrived_as_of,omitzero"`
	// AsOf is the same time, if a message reaches the queue before it is confirmed. A delayed or dead one does so later.
	AsOf time.Time `json:"as_of,omitzero"`
	// UnappliedEntries follow in its log. A recovery keeps them, and each may add or remove many messages.
	UnappliedEntries uint64 `json:"unapplied_entries"`
	// LackingBytes of its messages are damaged, or were never fetched. There is then neither time.
	LackingBytes int64 `json:"lacking_bytes"`
	// Missing are the nodes whose copies are given up.
	Missing []string `json:"missing"`
	// UnknownCopies says that the metadata has lost entries, which may have put copies on nodes that it does not know.
	UnknownCopies bool `json:"unknown_copies_possible"`
	// Refusal says why it cannot be done.
	Refusal   string `json:"refusal,omitempty"`
	Recovered bool   `json:"recovered"`
	// HasMajority says that it is refused because a majority of the copies answers.
	HasMajority bool `json:"-"`
}

const mayBeOnAForgottenNode = "a node that the metadata has forgotten may hold it: if `drover status` lists all of your machines, add --no-other-nodes"

const (
	// recoverPatience covers asking one queue's copies, and then the survivor's work.
	recoverPatience = 15 * time.Second
	// recoveriesAtOnce bounds the memory of the queues under way, and how long one waits for the others.
	recoveriesAtOnce = 1024
)

func (s *server) recover(r *http.Request) (any, error) {
	var req RecoverRequest
	if err := web.ReadStrict(r, &req); err != nil {
		return nil, err
	}
	queues, err := s.selectQueues(r.Context(), req)
	if err != nil {
		return nil, err
	}
	doc := Recoveries{make([]Recovery, len(queues))}
	var chosen []int
	s.recoverEach(r.Context(), queues, doc.Queues, nil, Consent{})
	if req.AllBlocked {
		queues, doc.Queues = withoutMereWaits(queues, doc.Queues)
	}
	for i, q := range doc.Queues {
		if q.Refusal == "" && q.Survivor == "" && q.UnknownCopies && req.RecreateEmpty && !req.NoOtherNodes {
			doc.Queues[i].Refusal = mayBeOnAForgottenNode
		} else if req.AcceptLoss && q.Refusal == "" && (q.Survivor != "" || req.RecreateEmpty) {
			chosen = append(chosen, i)
		}
	}
	if len(chosen) > 0 {
		// The record comes first: there must be no recovery without one.
		if _, err := s.do(r, recoveryNote(doc.Queues, chosen, requester(r))); err != nil {
			return nil, err
		}
		s.recoverChosen(r.Context(), queues, doc.Queues, chosen, Consent{requester(r), req.RecreateEmpty})
		s.awaitReports(r.Context(), doc.Queues)
	}
	s.dateConfirms(r.Context(), doc.Queues)
	return doc, nil
}

// awaitReports returns once the metadata knows that the recovered queues have leaders, so that no later status calls them blocked.
// They are recovered even if it does not hear of that in time.
func (s *server) awaitReports(ctx context.Context, results []Recovery) {
	const patience, pollPeriod = 5 * time.Second, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	isRecovered := map[QueueName]bool{}
	for _, q := range results {
		isRecovered[QueueName{q.VHost, q.Name}] = q.Recovered
	}
	isUnreported := func(q meta.QueueStatus) bool {
		return isRecovered[QueueName{q.VHost, q.Name}] && (q.Leader == "" || HasLostMajority(q.Reason))
	}
	for ; ctx.Err() == nil; time.Sleep(pollPeriod) {
		list, err := s.metadata.Queues(ctx, meta.QueueQuery{Troubled: true, Brief: true})
		if err != nil || !slices.ContainsFunc(list.Queues, isUnreported) {
			return
		}
	}
}

// dateConfirms fills in AsOf, in the vhosts that are known to have no queue which passes messages on.
func (s *server) dateConfirms(ctx context.Context, results []Recovery) {
	isDirect := map[string]bool{}
	for i, q := range results {
		if _, known := isDirect[q.VHost]; !known {
			sources, err := s.metadata.Queues(ctx, meta.QueueQuery{VHost: q.VHost, PassesOn: true, Limit: 1, Brief: true})
			isDirect[q.VHost] = err == nil && sources.Total == 0
		}
		if isDirect[q.VHost] {
			results[i].AsOf = q.ArrivedAsOf
		}
	}
}

func (s *server) selectQueues(ctx context.Context, req RecoverRequest) (queues []meta.QueueStatus, _ error) {
	if req.AllBlocked == (len(req.Queues) > 0) {
		return nil, web.Errorf(http.StatusBadRequest, `give either "queues" or "all_blocked"`)
	}
	if req.AllBlocked {
		for q, err := range s.metadata.EachQueue(ctx, meta.QueueQuery{Troubled: true}) {
			if err != nil {
				return nil, err
			}
			// The metadata's reasons are seconds behind, and it counts a voter that has erased its copy. So the copies of every queue without a leader are asked.
			if (q.Leader == "" || HasLostMajority(q.Reason)) && q.Reason != meta.Wrecked && q.Reason != reconcile.Filling.String() {
				queues = append(queues, q)
			}
		}
		return queues, nil
	}
	for i, name := range req.Queues {
		q, err := s.queue(ctx, name.VHost, name.Name)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(req.Queues[:i], name) {
			queues = append(queues, *q)
		}
	}
	return queues, nil
}

// HasLostMajority reports whether a queue that is blocked for this reason is one to recover.
func HasLostMajority(reason string) bool {
	return slices.Contains([]string{reconcile.NoMajority.String(), reconcile.NoCopyReachable.String(), reconcile.NoLeader.String(), reconcile.Erased.String()}, reason)
}

// withoutMereWaits leaves out the queues that wait, and have a majority all the same.
func withoutMereWaits(queues []meta.QueueStatus, results []Recovery) ([]meta.QueueStatus, []Recovery) {
	kept := 0
	for i, q := range queues {
		if HasLostMajority(q.Reason) || !results[i].HasMajority {
			queues[kept], results[kept] = q, results[i]
			kept++
		}
	}
	return queues[:kept], results[:kept]
}

// recoverChosen tries again for as long as that gets anywhere, since many recoveries at once can make each other late.
func (s *server) recoverChosen(ctx context.Context, queues []meta.QueueStatus, results []Recovery, chosen []int, consent Consent) {
	for before := 0; len(chosen) > 0 && len(chosen) != before; {
		before = len(chosen)
		s.recoverEach(ctx, queues, results, chosen, consent)
		chosen = slices.DeleteFunc(chosen, func(i int) bool { return results[i].Recovered || results[i].HasMajority })
	}
}

// recoverEach fills in the results of the chosen queues, or of all. Many go
// together, since each spends its time waiting for the same dead nodes.
func (s *server) recoverEach(ctx context.Context, queues []meta.QueueStatus, results []Recovery, chosen []int, consent Consent) {
	var all errgroup.Group
	all.SetLimit(recoveriesAtOnce)
	for i, q := range queues {
		if _, in := slices.BinarySearch(chosen, i); (in || chosen == nil) && ctx.Err() == nil {
			all.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, recoverPatience)
				defer cancel()
				result, err := s.local.Recover(ctx, q.Record, q.Members, consent)
				if err != nil {
					result.Refusal = err.Error()
				}
				result.VHost, result.Name, result.Missing = q.VHost, q.Name, web.List(result.Missing)
				result.UnknownCopies = q.MayHaveStrayed
				results[i] = result
				return nil
			})
		}
	}
	_ = all.Wait() // Each error is in its result.
}

func recoveryNote(results []Recovery, chosen []int, by string) meta.Note {
	const namedMax = 3 // Each survivor logs its own.
	var names, missing []string
	for _, i := range chosen {
		q := results[i]
		name := QueueName{q.VHost, q.Name}.String()
		if q.Survivor == "" {
			name += " (empty)"
		}
		names, missing = append(names, name), append(missing, q.Missing...)
	}
	action := "accept loss and recover " + strings.Join(names[:min(len(names), namedMax)], ", ")
	if len(names) > namedMax {
		action += fmt.Sprintf(" and %d more", len(names)-namedMax)
	}
	slices.Sort(missing)
	return meta.Note{By: by, Action: action, Nodes: slices.Compact(missing)}
}
