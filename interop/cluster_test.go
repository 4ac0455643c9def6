package interop

import (
	"bytes"
	"encoding/json"
	"flag"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/built"
	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
)

// patience bounds every wait. It is no speed target: a test that passes never uses it up.
const patience = 90 * time.Second

// binary is a drover whose disk can be made to look full.
var binary string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return // Every test starts real clusters.
	}
	built.WithFaults(func(path string) {
		binary = path
		m.Run()
	})
}

// herd is a running cluster, with a rack for each node.
type herd struct {
	*cluster.Cluster
	// gone names the nodes that have been drained or killed.
	gone map[string]bool
}

func startCluster(t *testing.T, nodes int, env ...string) *herd {
	t.Helper()
	return startClusterWith(t, cluster.Config{Nodes: nodes, Env: env})
}

func startClusterWith(t *testing.T, config cluster.Config) *herd {
	t.Helper()
	config.Racks, config.Procs, config.Binary, config.Args = config.Nodes, 2, binary, append(config.Args, "--log-level", "debug")
	c, err := cluster.New(config)
	must(t, err)
	t.Cleanup(func() {
		c.Stop()
		for _, crash := range c.Crashes() {
			t.Error(crash)
		}
		for _, n := range c.Nodes() {
			if log, _ := os.ReadFile(n.LogPath()); t.Failed() {
				t.Logf("the log of %s ends:\n%s", n.Name, log[max(0, len(log)-1500):])
			}
		}
		must(t, c.Close())
	})
	must(t, c.Form(t.Context()))
	return &herd{c, map[string]bool{}}
}

// node returns one of the nodes that are still in service. They differ for different i, if they can.
func (h *herd) node(i int) *cluster.Node {
	serving := h.Where(func(n *cluster.Node) bool { return !h.gone[n.Name] })
	return serving[i%len(serving)]
}

func (h *herd) named(name string) *cluster.Node {
	return h.Where(func(n *cluster.Node) bool { return n.Name == name })[0]
}

func (h *herd) metadataLeader(t *testing.T) *cluster.Node {
	t.Helper()
	var status struct {
		Leader string `json:"metadata_leader"`
	}
	apiOf(h.node(0)).do(t, "GET /v1/status", "", &status)
	return h.named(status.Leader)
}

// drain returns when the node holds no copy. It may still have clients.
func (h *herd) drain(t *testing.T, n *cluster.Node) {
	t.Helper()
	h.gone[n.Name] = true
	h.command(t, "drain", n.Name, "--timeout", patience.String())
}

func (h *herd) kill(n *cluster.Node) {
	h.gone[n.Name] = true
	n.Kill()
}

func (h *herd) command(t *testing.T, args ...string) string {
	t.Helper()
	out, err := cluster.Output(h.Command(t.Context(), h.node(0), args...))
	must(t, err)
	return string(out)
}

// placement waits until a queue has a leader and all of its copies.
func (h *herd) placement(t *testing.T, queue string) (found history.Placement) {
	t.Helper()
	eventually(t, queue+" has its copies", func() bool {
		all, _ := h.node(0).API().Queues(t.Context())
		for _, p := range all {
			if p.Name == queue {
				found = p
				return p.Leader != "" && !h.gone[p.Leader] && len(p.Voters) == len(p.Desired)
			}
		}
		return false
	})
	return found
}

// api is an HTTP address, with a login.
type api string

func apiOf(n *cluster.Node) api { return api(n.API().URL) }

// try returns the status of a request, and decodes the answer into out, if there is one.
func (a api) try(t *testing.T, request, body string, out any) int {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(t.Context(), method, string(a)+path, strings.NewReader(body))
	must(t, err)
	r.Header.Set("Content-Type", "application/json")
	answer, err := http.DefaultClient.Do(r)
	must(t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	must(t, err)
	if answer.StatusCode >= http.StatusBadRequest {
		t.Logf("%s: %d %s", request, answer.StatusCode, bytes.TrimSpace(text))
	} else if out != nil {
		must(t, json.Unmarshal(text, out))
	}
	return answer.StatusCode
}

// do makes a request that must succeed.
func (a api) do(t *testing.T, request, body string, out any) {
	t.Helper()
	if a.try(t, request, body, out) >= http.StatusBadRequest {
		t.FailNow()
	}
}

// as returns a URL with another login and path.
func as(address, user, password, path string) string {
	u, _ := url.Parse(address)
	u.User, u.Path = url.UserPassword(user, password), path
	return u.String()
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
