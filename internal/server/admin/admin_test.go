package admin_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

const (
	root    = admintest.Administrator
	watcher = admintest.Monitor
)

func expect(t *testing.T, w *httptest.ResponseRecorder, status int, text string) {
	t.Helper()
	if w.Code != status || !strings.Contains(w.Body.String(), text) {
		t.Errorf("got %d %.300s\nwant %d with %q", w.Code, w.Body, status, text)
	}
}

func decode[T any](t *testing.T, w *httptest.ResponseRecorder) (doc T) {
	t.Helper()
	if err := json.Unmarshal(w.Body.Bytes(), &doc); err != nil || w.Code != http.StatusOK {
		t.Fatalf("%d %s: %v", w.Code, w.Body, err)
	}
	return doc
}

// Scripts rely on these keys, and on lists that are never null.
func TestDocumentsHaveThePromisedKeys(t *testing.T) {
	c := admintest.New(t, 3, 2, 6)
	c.SetDown(true, "n2", "n3")
	for path, promised := range map[string]map[string]string{
		"/v1/status": {"": "converged", "nodes": "name rack live state metadata_voter copies leaders bytes",
			"moves": "pending running bytes_left", "blocked": "vhost queue reason"},
		"/v1/queues":   {"queues": "vhost name leader desired voters learners"},
		"/v1/replicas": {"replicas": "vhost queue role voters applied"},
	} {
		doc := decode[map[string]any](t, c.Call(watcher, "GET", path, ""))
		for within, keys := range promised {
			object := doc
			switch v := doc[within].(type) {
			case []any:
				object = v[0].(map[string]any)
			case map[string]any:
				object = v
			}
			for key := range strings.FieldsSeq(keys) {
				if object[key] == nil {
					t.Errorf("%s lacks %s.%s", path, within, key)
				}
			}
		}
	}
	empty := admintest.New(t, 3, 2, 0)
	for _, request := range []string{"GET /v1/status", "GET /v1/queues", "GET /v1/replicas", "GET /v1/audit",
		"POST /v1/drain/preview", "POST /v1/safe-to-stop", "GET /api/queues", "GET /api/bindings", "GET /api/policies", "GET /api/definitions"} {
		method, path, _ := strings.Cut(request, " ")
		if w := empty.Call(root, method, path, `{"nodes": ["n1"]}`); w.Code != http.StatusOK || strings.Contains(w.Body.String(), "null") {
			t.Errorf("%s: %d %s", request, w.Code, w.Body)
		}
	}
}

func TestWhoMayDoWhat(t *testing.T) {
	c := admintest.New(t, 3, 2, 1)
	for least, requests := range map[string][]string{
		"": {"GET /healthz", "GET /readyz", "GET /metrics", "GET /", "GET /console/main.js"},
		watcher: {"GET /v1/status", "GET /v1/queues", "GET /v1/replicas", "GET /v1/audit", "GET /v1/drops", "GET /v1/top", "GET /v1/drains",
			"GET /v1/explain?queue=q0000", "GET /v1/openapi.yaml", "POST /v1/drain/preview", "POST /v1/safe-to-stop",
			"GET /api/overview", "GET /api/queues", "GET /api/queues/%2F/q0000", "GET /api/exchanges", "GET /api/bindings",
			"GET /api/vhosts", "GET /api/nodes", "GET /api/connections", "GET /api/policies"},
		root: {"POST /v1/drain", "POST /v1/undrain", "POST /v1/remove", "POST /v1/moves", "POST /v1/maintenance/on",
			"POST /v1/maintenance/off", "POST /v1/safe-to-stop?lease=0s", "POST /v1/safe-to-stop?lease=1m", "GET /debug/pprof/", "GET /debug/pprof/goroutine",
			"GET /api/users", "GET /api/users/root", "GET /api/permissions", "GET /api/definitions", "GET /api/definitions/%2F",
			"POST /api/definitions", "PUT /api/users/x", "DELETE /api/users/x", "PUT /api/vhosts/x", "DELETE /api/vhosts/y",
			"PUT /api/permissions/%2F/app", "PUT /api/policies/%2F/p", "PUT /api/queues/%2F/q", "DELETE /api/queues/%2F/q",
			"DELETE /api/queues/%2F/q/contents", "PUT /api/exchanges/%2F/x", "POST /api/bindings/%2F/e/x/q/q", "DELETE /api/connections/x"},
	} {
		for _, request := range requests {
			method, path, _ := strings.Cut(request, " ")
			allowed := false
			for _, user := range []string{"", admintest.Application, watcher, root} {
				allowed = allowed || user == least
				code := c.Call(user, method, path, `{"nodes": ["n6"]}`).Code
				if refused := code == http.StatusUnauthorized || code == http.StatusForbidden; refused == allowed {
					t.Errorf("%s as %q: %d", request, user, code)
				}
			}
		}
	}
}

func TestLoginRefusals(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	try := func(user string, change func(*http.Request)) *httptest.ResponseRecorder {
		r := admintest.Request(user, "GET", "/v1/status", "")
		change(r)
		return admintest.Serve(c.Handler, r)
	}
	remote := func(r *http.Request) { r.RemoteAddr = "192.0.2.1:4000"; r.Header.Set("X-Forwarded-For", "127.0.0.1") }
	wrong := try(root, func(r *http.Request) { r.SetBasicAuth(root, "wrong") })
	expect(t, wrong, 401, "wrong user name or password")
	if wrong.Header().Get("WWW-Authenticate") == "" {
		t.Error("a browser would not ask for the login")
	}
	if try("nobody", func(r *http.Request) { r.Header.Set("X-Requested-With", "console") }).Header().Get("WWW-Authenticate") != "" {
		t.Error("a browser would ask for the login over the console's own form")
	}
	expect(t, try("nobody", func(*http.Request) {}), 401, "wrong user name or password")
	expect(t, try(root, remote), 200, "converged")
	expect(t, try(admintest.Guest, func(*http.Request) {}), 200, "converged")
	expect(t, try(admintest.Guest, func(r *http.Request) { r.RemoteAddr, r.Host = "[::1]:4000", "[::1]" }), 200, "converged")
	expect(t, try(admintest.Guest, remote), 401, "guest may log in only")
	expect(t, try(admintest.Guest, func(r *http.Request) { r.Host = "rebound.example:15672" }), 401, "guest may log in only")
}

func TestAnotherSiteCannotUseARememberedLogin(t *testing.T) {
	c := admintest.New(t, 3, 2, 0)
	for header, value := range map[string]string{"Sec-Fetch-Site": "cross-site", "Origin": "http://evil.example"} {
		for _, path := range []string{"/v1/drain", "/api/definitions"} {
			r := admintest.Request(root, "POST", path, `{"rack": "r1"}`)
			r.Header.Set(header, value)
			expect(t, admintest.Serve(c.Handler, r), 403, "another site")
		}
	}
	expect(t, c.Call(root, "GET", "/v1/drain?rack=r1", ""), 405, "")
	expect(t, c.Call(root, "GET", "/v1/audit", ""), 200, `"entries":[]`)
}

func TestBadRequestsChangeNothing(t *testing.T) {
	c := admintest.New(t, 3, 1, 3)
	for _, bad := range []struct {
		method, path, body string
		status             int
		text               string
	}{
		{"POST", "/v1/drain", ``, 400, "say which nodes"},
		{"POST", "/v1/drain", `{"nodes": `, 400, "JSON"},
		{"POST", "/v1/drain", `{"nodes": ["n1"], "dry_run": true}`, 400, "dry_run"},
		{"POST", "/v1/drain", `{"rack": "` + strings.Repeat("r", 1<<20) + `"}`, 413, "limit"},
		{"POST", "/v1/drain", `{"nodes": ["n1", "m2"]}`, 404, "n1, n2, n3"},
		{"POST", "/v1/drain", `{"rack": "r9"}`, 404, "r1, r2, r3"},
		{"POST", "/v1/drain", `{"nodes": ["n1"]}`, 409, "3 copies"},
		{"POST", "/v1/drain/preview", `{"nodes": ["n1"]}`, 409, "3 copies"},
		{"POST", "/v1/remove", `{"nodes": ["n1"]}`, 409, "not drained"},
		{"POST", "/v1/moves", `{}`, 400, "paused"},
		{"POST", "/v1/moves", `{"bytes_per_second_limit": -1}`, 400, "from 0 up"},
		{"POST", "/v1/moves", `{"pace": "fast", "paused": true}`, 400, "gentle, balanced or urgent"},
		{"GET", "/v1/queues?offset=-1", ``, 400, "offset"},
		{"GET", "/v1/queues?limit=9223372036854775807", ``, 400, "limit"},
		{"GET", "/v1/explain", ``, 400, "queue=NAME"},
		{"GET", "/v1/explain?queue=nope", ``, 404, "drover queues --search"},
	} {
		expect(t, c.Call(root, bad.method, bad.path, bad.body), bad.status, bad.text)
	}
	expect(t, c.Call(root, "GET", "/v1/audit", ""), 200, `"entries":[]`)
}

func TestThePaceAndTheLimitOfMovesAreSetApart(t *testing.T) {
	c := admintest.New(t, 3, 1, 1)
	expect(t, c.Call(root, "GET", "/v1/status", ""), 200, `"pace":"balanced"`)
	expect(t, c.Call(admintest.Monitor, "POST", "/v1/moves", `{"pace": "urgent"}`), 403, "")
	for _, body := range []string{`{"pace": "urgent"}`, `{"bytes_per_second_limit": 5000}`, `{"pace": "urgent"}`} {
		expect(t, c.Call(root, "POST", "/v1/moves", body), 200, "")
		expect(t, c.Call(root, "GET", "/v1/status", ""), 200, `"pace":"urgent"`)
	}
	expect(t, c.Call(root, "GET", "/v1/status", ""), 200, `limit":5000`)
}

func TestANodeOutOfOrder(t *testing.T) {
	c := admintest.New(t, 3, 1, 1)
	c.SetFaults(admintest.Faults{Unjoined: true})
	expect(t, c.Call("", "GET", "/healthz", ""), 200, "ok")
	expect(t, c.Call("", "GET", "/readyz", ""), 503, "drover init")
	expect(t, c.Call(root, "GET", "/v1/status", ""), 503, "drover init")

	c.SetFaults(admintest.Faults{Restarted: true})
	expect(t, c.Call(root, "GET", "/v1/status", ""), 503, "since it started")

	c.SetFaults(admintest.Faults{Leaderless: true, Unready: errors.New("this node is drained")})
	expect(t, c.Call("", "GET", "/readyz", ""), 503, "drained")
	expect(t, c.Call(root, "GET", "/v1/status", ""), 503, "no leader")
	// What a node knows by itself must not need the metadata.
	expect(t, c.Call(root, "GET", "/v1/replicas", ""), 200, `"voters":["n1","n2","n3"]`)
	expect(t, c.Call("", "GET", "/metrics", ""), 200, "drover_published_total 42")
}

func TestDrainIsRecordedOnce(t *testing.T) {
	c := admintest.New(t, 4, 1, 4)
	for _, changed := range []bool{true, false} {
		got := decode[admin.Outcome](t, c.Call(root, "POST", "/v1/drain", `{"rack": "r4"}`))
		if diff := cmp.Diff(admin.Outcome{Changed: changed, Nodes: []string{"n4"}}, got); diff != "" {
			t.Error(diff)
		}
	}
	if entries := decode[admin.Audit](t, c.Call(watcher, "GET", "/v1/audit", "")).Entries; len(entries) != 1 || entries[0].By != "root@127.0.0.1" {
		t.Errorf("the record is %+v", entries)
	}
}

func TestBlockedQueuesAreGroupedByCause(t *testing.T) {
	c := admintest.New(t, 3, 3, 90)
	c.SetDown(true, "n1", "n2", "n4")
	full := decode[admin.Status](t, c.Call(watcher, "GET", "/v1/status", ""))
	brief := decode[admin.Status](t, c.Call(watcher, "GET", "/v1/status?brief=true", ""))
	if len(full.Blocked) != 30 || len(brief.Blocked) != 0 || !cmp.Equal(full.Blockers, brief.Blockers) {
		t.Fatalf("%d blocked in full, %d in brief", len(full.Blocked), len(brief.Blocked))
	}
	if b := brief.Blockers; len(b) != 2 || b[0].Count != 20 || len(b[0].Queues) != 5 || !cmp.Equal(b[1].Nodes, []string{"n2", "n4"}) {
		t.Errorf("the groups are %+v", b)
	}
}

func TestTheOrderOfDeadNodesIsNotACause(t *testing.T) {
	c := admintest.New(t, 3, 1, 3) // Each queue begins at a different node.
	c.SetDown(true, "n1", "n2")
	if b := decode[admin.Status](t, c.Call(watcher, "GET", "/v1/status", "")).Blockers; len(b) != 1 || b[0].Count != 3 {
		t.Errorf("the groups are %+v", b)
	}
}

func TestMetricsDoNotGrowWithQueues(t *testing.T) {
	series := func(queues int) int {
		w := admintest.New(t, 3, 2, queues).Call("", "GET", "/metrics", "")
		expect(t, w, 200, `drover_cluster_node_copies{node="n6",rack="r3"}`)
		return strings.Count(w.Body.String(), "\ndrover_")
	}
	if few, many := series(1), series(500); few != many {
		t.Errorf("%d series for 1 queue, %d for 500", few, many)
	}
}

func TestMetricsOfQueuesAreBounded(t *testing.T) {
	c := admintest.New(t, 3, 1, 620)
	c.Call(root, "PUT", "/api/queues/%2F/%FF%22%5C", "") // Neither name is UTF-8, and they must not clash.
	c.Call(root, "PUT", "/api/queues/%2F/%FE%22%5C", "")
	for query, want := range map[string]struct{ queues, omitted int }{"": {500, 122}, "limit=600": {600, 22}, "limit=5000": {621, 1}, "search=q000": {10, 0}} {
		w := c.Call(watcher, "GET", "/metrics/queues?"+query, "")
		expect(t, w, 200, `drover_queue_messages_ready{queue="q0003",vhost="/"} 5`)
		expect(t, w, 200, fmt.Sprintf("\ndrover_queues_omitted %d\n", want.omitted))
		if got := strings.Count(w.Body.String(), "\ndrover_queue_consumers{"); got != want.queues {
			t.Errorf("%q has %d queues", query, got)
		}
	}
	expect(t, c.Call(watcher, "GET", "/metrics/queues?limit=5001", ""), 400, "from 1 to 5000")
	expect(t, c.Call(watcher, "GET", "/metrics/queues?vhost=mistyped", ""), 404, "no vhost")
}

// An alert on a metric that has been renamed never fires, and nobody notices.
func TestAlertsAndDashboardUseMetricsThatExist(t *testing.T) {
	c := admintest.New(t, 3, 1, 1)
	exported := c.Call("", "GET", "/metrics", "").Body.String() + c.Call(watcher, "GET", "/metrics/queues", "").Body.String()
	read := func(path string) string {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	nodesOwn := read("../node/local.go")
	for _, path := range []string{"../../../deploy/prometheus/alerts.yaml", "../../../deploy/grafana/dashboard.json"} {
		for _, m := range regexp.MustCompile(`drover_(\w+)`).FindAllStringSubmatch(read(path), -1) {
			if !strings.Contains(exported, "# TYPE "+strings.TrimSuffix(m[0], "_bucket")+" ") && !strings.Contains(nodesOwn, `"`+m[1]+`"`) {
				t.Errorf("%s uses %s, which nothing exports", path, m[0])
			}
		}
	}
}

func TestAFormerLeaderThatIsCutOffDoesNotClaimTheMetadataInItsMetrics(t *testing.T) {
	expect(t, admintest.New(t, 3, 1, 0).Call("", "GET", "/metrics", ""), 200, "\ndrover_metadata_leader 1")
	c := admintest.New(t, 3, 1, 0)
	c.SetFaults(admintest.Faults{Leaderless: true})
	expect(t, c.Call("", "GET", "/metrics", ""), 200, "\ndrover_metadata_leader 0")
}
