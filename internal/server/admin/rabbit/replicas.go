package rabbit

import (
	"cmp"
	"fmt"
	"net/http"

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

// leaderlessMax bounds the queues that a failed check names.
const leaderlessMax = 1000

// checkLeaders fails for a queue whose leader the metadata does not know, or takes for dead.
func (a *API) checkLeaders(r *http.Request) (any, error) {
	names, err := pattern.Compile(cmp.Or(part(r, "pattern"), ".*"))
	if err != nil {
		return nil, badRequest("pattern: %w", err)
	}
	vhost, err := a.vhost(r)
	if err != nil {
		return nil, err
	}
	var leaderless []object
	for q, err := range a.EachQueue(r, meta.QueueQuery{VHost: vhost, Troubled: true}) {
		if err != nil {
			return failedCheck(object{"reason": err.Error()}), nil
		}
		if q.Leader != "" || q.Record.Exclusive() || !names.Matches(q.Name) {
			continue
		}
		readable := fmt.Sprintf("queue '%s' in vhost '%s'", q.Name, q.VHost)
		leaderless = append(leaderless, object{"name": q.Name, "virtual_host": q.VHost, "readable_name": readable, "type": q.Record.Governed().Type()})
		if len(leaderless) == leaderlessMax {
			break
		}
	}
	if len(leaderless) > 0 {
		return failedCheck(object{"reason": "some queues have no leader", "queues": leaderless}), nil
	}
	return object{"status": "ok"}, nil
}
