package interop

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestTheAPISaysWhichQueuesHaveNoLeader(t *testing.T) {
	t.Parallel()
	const check = "GET /api/health/checks/quorum-queues-without-elected-leaders/"
	h := startCluster(t, 5)
	a := apiOf(h.metadataLeader(t))
	a.do(t, "PUT /api/vhosts/other", "", nil)
	type member struct {
		Node  string `json:"Node Name"`
		State string `json:"Raft State"`
	}
	var members []member
	a.do(t, "PUT /api/queues/%2F/jobs", "{}", nil)
	eventually(t, "the queue has a leader", func() bool { return a.try(t, check+"all-vhosts/", "", nil) == http.StatusOK })
	a.do(t, "GET /api/queues/quorum/%2F/jobs/status", "", &members)
	wantEqual(t, "its members", len(members), 3)

	killed, leader := 0, h.metadataLeader(t)
	for _, n := range h.Nodes() {
		for _, m := range members {
			if m.Node == n.Name && n != leader && killed < 2 {
				h.kill(n)
				killed++
			}
		}
	}
	eventually(t, "the check fails for that queue alone", func() bool {
		for path, want := range map[string]int{
			"all-vhosts": 503, "vhost/%2F/": 503, "all-vhosts/pattern/%5Ejo": 503,
			"vhost/other/": 200, "vhost/%2F/pattern/%5Eobs": 200, "vhost/none/": 404,
		} {
			if a.try(t, check+path, "", nil) != want {
				return false
			}
		}
		return true
	})
	a.do(t, "GET /api/queues/quorum/%2F/jobs/status", "", &members)
	states := map[string]int{}
	for _, m := range members {
		states[m.State]++
	}
	wantEqual(t, "the silent copies and the leaders", [2]int{states["timeout"], states["leader"]}, [2]int{2, 0})
}

func TestTheCheckOfLeadersPassesWhileQueuesAreDeclared(t *testing.T) {
	t.Parallel()
	a := apiOf(startCluster(t, 3).node(1))
	done := make(chan struct{})
	go func() {
		defer close(done)
		for i := range 300 {
			a.try(t, fmt.Sprint("PUT /api/queues/%2F/q", i), "{}", nil)
		}
	}()
	for failed := 0; ; {
		select {
		case <-done:
			wantEqual(t, "the checks that failed", failed, 0)
			return
		default:
		}
		if a.try(t, "GET /api/health/checks/quorum-queues-without-elected-leaders/all-vhosts", "", nil) != http.StatusOK {
			failed++
		}
	}
}

func TestARebalanceIsPlannedUnlessMovesArePaused(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	a := apiOf(h.node(1))
	a.do(t, "POST /v1/moves", `{"paused": true}`, nil)
	wantEqual(t, "the status in a pause", a.try(t, "POST /api/rebalance/queues", "", nil), http.StatusConflict)
	a.do(t, "POST /v1/moves", `{"paused": false}`, nil)
	wantEqual(t, "the status", a.try(t, "POST /api/rebalance/queues", "", nil), http.StatusNoContent)
	wantEqual(t, "its entries in the audit", strings.Count(h.command(t, "audit"), "rebalance the queues"), 1)
	eventually(t, "the planner has answered", func() bool {
		var status struct{ Converged bool }
		a.do(t, "GET /v1/status", "", &status)
		return status.Converged
	})
}
