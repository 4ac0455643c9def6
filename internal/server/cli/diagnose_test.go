package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

func TestRecoverWithoutArgumentsAdvisesAndChangesNothing(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := newShell(t, c.URL(admintest.Administrator))
	sh.env["DROVER_ACCEPT_LOSS"] = "true"
	sh.run("recover").expect(0, "Nothing needs to be recovered")
	sh.run("recover --json").expect(0, `"findings": []`)
	sh.run("recover --recreate-empty").expect(exitUsage)

	c.SetDown(true, "n2", "n3")
	sh.run("recover").expect(exitRefused, "Start n2, n3", "drover proceed-without n2 n3", "The risk", "no working majority", "Nothing was changed")
	sh.run("recover --json").expect(exitRefused, `"code": "majority_lost"`)
	sh.run("audit").expect(0, "No operator")

	c.SetFaults(admintest.Faults{Leaderless: true})
	sh.run("recover").expect(exitRefused, "cannot reach n2, n3", "drover recover --metadata", "not merely cut off")
}

func TestFindingsComeInTheOrderOfTheirRemedies(t *testing.T) {
	warned := func(codes ...health.Code) (s admin.Status) {
		for _, code := range codes {
			s.Warnings = append(s.Warnings, health.Warning{Code: code})
		}
		return s
	}
	blockedBy := func(r reconcile.Reason) admin.Status {
		return admin.Status{Blockers: []admin.Blocker{{Reason: r.String(), Count: 1, Queues: []admin.QueueName{{Name: "q"}}}}}
	}
	awaiting := func(a ...admin.Awaited) admin.Proceeding { return admin.Proceeding{Awaited: a} }
	nodes := func(n ...meta.NodeStatus) admin.Status { return admin.Status{Status: meta.Status{Nodes: n}} }
	for _, c := range []struct {
		symptoms
		want []string
	}{
		{symptoms{}, []string{"metadata_leaderless: "}},
		{symptoms{Proceeding: awaiting(admin.Awaited{Node: "a", Metadata: true, OldDisk: true}, admin.Awaited{Node: "b", Metadata: true})}, []string{"metadata_waiting: drover proceed-without b"}},
		{symptoms{Proceeding: admin.Proceeding{VotersSilent: true, Unreached: []string{"b"}, Awaited: []admin.Awaited{{Node: "b", Metadata: true}}}},
			[]string{"metadata_lost: drover recover --metadata --at HOST:PEERPORT --secret-file FILE"}},
		{symptoms{hasMetadata: true, Proceeding: awaiting(admin.Awaited{Node: "a", OldDisk: true})}, []string{"old_disks: drover proceed-without a"}},
		{symptoms{blockedBy(reconcile.NoLeader), true, awaiting(admin.Awaited{Node: "f00d", OtherHistory: true})}, []string{"two_histories: drover proceed-without f00d", "majority_lost: drover recover --all-blocked"}},
		{symptoms{hasMetadata: true, status: warned(health.SetAsideFiles, health.BindingsLost, health.QueuesWrecked)}, []string{"queues_wrecked: drover salvage QUEUE", "bindings_lost: ", "set_aside_files: "}},
		{symptoms{hasMetadata: true, status: nodes(meta.NodeStatus{Name: "dead", Desired: 1})}, []string{"node_down: "}},
		{symptoms{hasMetadata: true, status: nodes(meta.NodeStatus{Name: "drained"})}, nil},
		{symptoms{hasMetadata: true, status: blockedBy(reconcile.Paused)}, nil},
	} {
		var got []string
		for _, f := range c.findings() {
			got = append(got, f.Code+": "+f.Command)
			if f.Safe == "" || (f.Command == "") != (f.Risk == "") {
				t.Errorf("%+v lacks a safe step, or a risk for its command", f)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestADiagnosisHasNoStatusFromBeforeItsSurvey(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	c.SetDown(true, "n2", "n3")
	api, _ := url.Parse(c.URL(admintest.Administrator))
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: api.Scheme, Host: api.Host})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/proceed-without" {
			c.SetDown(false, "n2", "n3")
		}
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()
	api.Host = front.Listener.Addr().String()
	newShell(t, api.String()).run("recover").expect(0, "Nothing needs to be recovered")
}
