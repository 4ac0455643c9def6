package rabbit

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/drover-mq/drover/internal/amqp/pattern"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// This file serves what RabbitMQ has for the members and the leaders of quorum queues. Here it covers queues of any type.

func (a *API) replicaRoutes() []web.Route {
	const check = "/api/health/checks/quorum-queues-without-elected-leaders/"
	return []web.Route{
		a.look("/api/queues/quorum/{vhost}/{name}/status", a.quorumStatus),
		web.Admin("POST /api/rebalance/queues", withoutBody(a.rebalance)),
		a.look(check+"all-vhosts", a.checkLeaders),
		a.look(check+"all-vhosts/pattern/{pattern}", a.checkLeaders),
		a.look(check+"vhost/{vhost}", a.checkLeaders),
		a.look(check+"vhost/{vhost}/pattern/{pattern}", a.checkLeaders),
	}
}

// Member is what one copy of a queue says of itself.
type Member struct {
	Node            string
	Answered, Votes bool
	Leads           bool
	Term, LastIndex uint64
}

func (a *API) quorumStatus(r *http.Request) (any, error) {
	q, err := a.pathQueue(r)
	if err != nil {
		return nil, err
	}
	members, err := a.Members(r.Context(), q)
	return each(members, func(m Member) object {
		doc := object{"Node Name": m.Node, "Raft State": "follower", "Membership": "voter", "Last Log Index": m.LastIndex, "Term": m.Term}
		switch {
		case !m.Answered: // RabbitMQ too leaves the figures blank.
			doc["Raft State"], doc["Membership"], doc["Last Log Index"], doc["Term"] = "timeout", "", "", ""
		case m.Leads:
			doc["Raft State"] = "leader"
		case !m.Votes:
			doc["Membership"] = "promotable"
		}
		return doc
	}), err
}

// rebalance has the planner even out copies and leaders, as it does when a node joins. Like RabbitMQ, it does not wait for that.
func (a *API) rebalance(r *http.Request) (any, error) {
	return a.put(r, meta.SetMoves{Rebalance: true, By: by(r)}, true)
}

const (
	// leaderlessMax bounds the queues that a failed check names.
	leaderlessMax = 1000
	// A new queue is listed before its first leader has reported. So the check fails only if several looks in a row find
	// a queue without a leader, and later looks leave out the queues that were made meanwhile.
	leaderLooks   = 5
	leaderLookGap = 200 * time.Millisecond
)

func (a *API) checkLeaders(r *http.Request) (any, error) {
	names, err := pattern.Compile(cmp.Or(part(r, "pattern"), ".*"))
	if err != nil {
		return nil, badRequest("pattern: %w", err)
	}
	vhost, err := a.vhost(r)
	if err != nil {
		return nil, err
	}
	isSuspect := func(q meta.QueueStatus) bool { return names.Matches(q.Name) }
	for look := 1; ; look++ {
		leaderless, err := a.leaderless(r, vhost, isSuspect)
		switch {
		case err != nil:
			return failedCheck(object{"reason": err.Error()}), nil
		case len(leaderless) == 0:
			return object{"status": "ok"}, nil
		case look == leaderLooks:
			return failedCheck(object{"reason": "some queues have no leader", "queues": each(leaderless, describeLeaderless)}), nil
		}
		newest := leaderless[0].Record.Group
		for _, q := range leaderless {
			newest = max(newest, q.Record.Group)
		}
		isSuspect = func(q meta.QueueStatus) bool { return q.Record.Group <= newest && names.Matches(q.Name) }
		time.Sleep(leaderLookGap)
	}
}

// leaderless returns up to leaderlessMax of the suspects that have no leader now.
func (a *API) leaderless(r *http.Request, vhost string, isSuspect func(meta.QueueStatus) bool) (found []meta.QueueStatus, _ error) {
	for q, err := range a.EachQueue(r, meta.QueueQuery{VHost: vhost, Troubled: true}) {
		if err != nil {
			return nil, err
		}
		if q.Leader == "" && !q.Record.Exclusive() && isSuspect(q) {
			found = append(found, q)
		}
		if len(found) == leaderlessMax {
			break
		}
	}
	return found, nil
}

func describeLeaderless(q meta.QueueStatus) object {
	readable := fmt.Sprintf("queue '%s' in vhost '%s'", q.Name, q.VHost)
	return object{"name": q.Name, "virtual_host": q.VHost, "readable_name": readable, "type": q.Record.Governed().Type()}
}
