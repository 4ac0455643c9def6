package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// The third request is the plan's first question.
func TestARollIsNotPlannedByADoubtThatPasses(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := scripted(t, c, pass, pass, func() { c.SetDown(true, "n2", "n5") }, pass, func() { c.SetDown(false, "n2", "n5") })
	sh.run("roll --restart true --dry-run").expect(0, "Step 1 of 3: n1, n4")
}

func TestARollThatCouldNeverFinishIsRefused(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := scripted(t, c, pass, pass, func() { c.SetDown(true, "n2", "n5") })
	sh.run("roll --restart true --dry-run").expect(exitRefused, "refused: without n1")
}

func TestARepeatedRollBeginsWithTheNodeThatHasItsLease(t *testing.T) {
	c := admintest.New(t, 3, 1, 3)
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != safeToStopPath {
			c.Handler.ServeHTTP(w, r)
			return
		}
		asked, _ := io.ReadAll(r.Body)
		_ = json.NewEncoder(w).Encode(meta.StopVerdict{Safe: strings.Contains(string(asked), "n2"), Leaseholders: []string{"n2"}})
	}))
	defer s.Close()
	sh := newShell(t, strings.Replace(c.URL(admintest.Administrator), c.Server.Listener.Addr().String(), s.Listener.Addr().String(), 1))
	sh.run("roll --restart true --dry-run").expect(0, "These have a stop lease: n2", "Step 1 of 3: n2", "Step 2 of 3: n1")
}

// A node ends its warning a moment after the metadata is back.
func TestARollIsNotRefusedByAWarningThatPasses(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	c.Health.Set(health.NoMetadata, true, "cannot reach a metadata leader")
	newShell(t, c.URL(admintest.Administrator)).run("roll --restart true --dry-run").expect(exitRefused, "health is critical")
	scripted(t, c, pass, func() { c.Health.Clear(health.NoMetadata, "") }).run("roll --restart true --dry-run").expect(0, "Step 1 of 3")
}

func TestARollWaitsForEveryQueueButNotForAMomentWithoutNewOnes(t *testing.T) {
	// These are the words of v0.4.0.
	const unsettled, spare = "queues that their leaders have not reported settled: 2", "spare copies still to be erased: 5"
	const begins, waits = "Step 1 of 3", "has not converged"
	for name, scene := range map[string]struct {
		waiting []string
		states  map[string]string // of the unsettled queues; %d in a name makes it another queue in each list
		unsafe  bool
		want    string
	}{
		"new queues":               {waiting: []string{unsettled}, states: map[string]string{"reply%d": "pending"}, want: begins},
		"deleted queues":           {waiting: []string{spare}, want: begins},
		"a queue that stays":       {waiting: []string{unsettled}, states: map[string]string{"reply%d": "pending", "orders": "pending"}, want: waits},
		"one move after another":   {waiting: []string{unsettled}, states: map[string]string{"orders%d": "moving"}, want: waits},
		"only the metadata":        {waiting: []string{unsettled}, want: waits},
		"another reason":           {waiting: []string{"nodes that have yet to report: 1", unsettled}, states: map[string]string{"reply%d": "pending"}, want: waits},
		"a node that is not spare": {waiting: []string{unsettled}, states: map[string]string{"reply%d": "pending"}, unsafe: true, want: "refused: without n1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := admintest.New(t, 3, 1, 3)
			var status admin.Status
			if err := json.Unmarshal(c.Call(admintest.Administrator, "GET", "/v1/status", "").Body.Bytes(), &status); err != nil {
				t.Fatal(err)
			}
			status.Converged, status.Waiting = false, scene.waiting
			var lists atomic.Int64
			s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var doc any = status
				switch r.URL.Path {
				case safeToStopPath:
					doc = meta.StopVerdict{Safe: !scene.unsafe}
				case "/v1/queues":
					list, number := admin.Queues{Total: len(scene.states)}, fmt.Sprint(lists.Add(1))
					for name, state := range scene.states {
						list.Queues = append(list.Queues, admin.Queue{QueueStatus: meta.QueueStatus{Name: strings.Replace(name, "%d", number, 1), State: state}})
					}
					doc = list
				}
				_ = json.NewEncoder(w).Encode(doc)
			}))
			defer s.Close()
			code := exitRefused
			if scene.want == begins {
				code = 0
			}
			sh := newShell(t, strings.Replace(c.URL(admintest.Administrator), c.Server.Listener.Addr().String(), s.Listener.Addr().String(), 1))
			sh.run("roll --restart true --dry-run --timeout 2s").expect(code, scene.want)
		})
	}
}
