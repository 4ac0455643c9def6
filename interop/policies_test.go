package interop

import (
	"encoding/json"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"
)

var (
	policyQueues = flag.Int("policy-queues", 300, "the number of queues in TestPoliciesAtScale")
	policyCopies = flag.Int("policy-copies", 3, "the number of copies of each")
)

// TestPoliciesAtScale gives many queues up to 1,000 patterns, and then one exact policy each.
// With -v it shows the worst confirm on any node during each change.
func TestPoliciesAtScale(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	admin, queues, teams := apiOf(h.node(0)), *policyQueues, min(*policyQueues/10, 1000)
	name := func(i int) string { return fmt.Sprintf("team%03d.service%d.retry", i%teams, i) }
	load := func(kind string, count int, item func(i int) table) {
		var items []table
		for i := range count {
			items = append(items, item(i))
		}
		for part := range slices.Chunk(items, 5000) {
			body, err := json.Marshal(table{kind: part})
			must(t, err)
			admin.do(t, "POST /api/definitions/%2F", string(body), nil)
		}
	}
	put := func(policy, pattern string, priority int) func() {
		return func() {
			admin.do(t, "PUT /api/policies/%2F/"+policy, fmt.Sprintf(`{"pattern": %q, "priority": %d, "definition": {"max-length": %[2]d}}`, pattern, priority), nil)
		}
	}
	last := name(queues - 1)
	for _, step := range []struct {
		what, lastHas string
		change        func()
	}{
		{"import a pattern for each team", "", func() {
			load("policies", teams, func(i int) table {
				return table{"name": fmt.Sprint("team", i), "pattern": fmt.Sprintf(`^team%03d\..*\.(retry|dlq)$`, i), "definition": table{"max-length": 100}}
			})
		}},
		{"import the queues", fmt.Sprint("team", (queues-1)%teams), func() {
			load("queues", queues, func(i int) table {
				return table{"name": name(i), "durable": true, "arguments": table{"x-quorum-initial-group-size": *policyCopies}}
			})
		}},
		{"change nothing", "", func() { time.Sleep(time.Duration(queues) * 100 * time.Microsecond) }},
		{"change one team's policy", "", put("team0", `^team000\..*\.(retry|dlq)$`, 1)},
		{"set one with lookahead for all queues", "all", put("all", `^(?!amq\.|bystander)`, 2)},
		{"delete it", fmt.Sprint("team", (queues-1)%teams), func() { admin.do(t, "DELETE /api/policies/%2F/all", "", nil) }},
		{"import an exact policy for each queue", last, func() {
			load("policies", queues, func(i int) table {
				return table{"name": name(i), "pattern": "^" + regexp.QuoteMeta(name(i)) + "$", "priority": 3, "definition": table{"max-length": 7}}
			})
		}},
		{"change one of those", last, put(last, "^"+regexp.QuoteMeta(last)+"$", 4)},
		{"set one above them all", "all", put("all", `^team`, 5)},
	} {
		began := time.Now()
		worst := worstConfirmDuring(t, h, func() {
			step.change()
			eventually(t, "the cluster has converged", func() bool {
				var status struct{ Converged bool }
				admin.do(t, "GET /v1/status?brief=true", "", &status)
				return status.Converged
			})
		})
		t.Logf("%-40s took %6.2f s; the worst confirm took %v", step.what, time.Since(began).Seconds(), worst.Round(time.Millisecond))
		if step.lastHas != "" {
			var q struct{ Policy string }
			admin.do(t, "GET /api/queues/%2F/"+last, "", &q)
			wantEqual(t, "the last queue's policy", q.Policy, step.lastHas)
		}
	}
}

// worstConfirmDuring publishes on every node, one message at a time, while work runs.
func worstConfirmDuring(t *testing.T, h *herd, work func()) time.Duration {
	var publishers sync.WaitGroup
	worst, done := make([]time.Duration, len(h.Nodes())), make(chan struct{})
	for i, n := range h.Nodes() {
		c, queue := dial(t, n.AMQPURL()), "bystander-"+n.Name
		c.queue(queue, table{"x-max-length": 10})
		c.send("", queue, "first")
		publishers.Go(func() {
			for pause := time.Duration(0); ; pause = 5 * time.Millisecond {
				select {
				case <-done:
					return
				case <-time.After(pause):
				}
				began := time.Now()
				if confirm, err := c.PublishWithDeferredConfirm("", queue, false, false, text("m")); err != nil || !confirm.Wait() {
					t.Error("a message was not confirmed:", err)
					return
				}
				worst[i] = max(worst[i], time.Since(began))
			}
		})
	}
	func() {
		defer publishers.Wait()
		defer close(done)
		work()
	}()
	return slices.Max(worst)
}
