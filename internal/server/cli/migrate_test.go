package cli

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// Package interop has the migrations themselves.
func TestMigrateExplainsItsFlagsAndHidesPasswords(t *testing.T) {
	sh := newShell(t, admintest.New(t, 3, 1, 0).URL(admintest.Administrator))
	from := " --from amqp://admin:" + admintest.Password + "@127.0.0.1:1"
	source := from + " --from-http http://127.0.0.1:1"
	sh.run("migrate"+from).expect(exitUsage, "--from-http")
	sh.run("migrate --from amqp://rabbit --from-http http://rabbit").expect(exitUsage, "amqp://USER:PASSWORD@HOST")
	sh.run("migrate --to amqp://a:"+admintest.Password+"@n1"+source).expect(exitUsage, "--to should look like amqp://HOST")
	sh.run("migrate --skip ("+source).expect(exitUsage, "--skip")
	sh.run("migrate --window 0"+source).expect(exitUsage, "--window")
	sh.run("migrate"+source).expect(exitError, "the source's API", "no answer from 127.0.0.1:1", "management plugin")
}

func TestTheMoverPassesOverASilentNodeButWaitsForASlowAnswer(t *testing.T) {
	for isSilent, want := range map[bool]string{true: "second", false: "first"} {
		first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isSilent {
				<-r.Context().Done()
			} else if r.URL.Path == "/api/definitions" {
				time.Sleep(5 * time.Second)
			}
			fmt.Fprint(w, `"first"`)
		}))
		second := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `"second"`) }))
		t.Cleanup(first.Close)
		t.Cleanup(second.Close)
		nodes, err := newClients(strings.ReplaceAll(first.URL+","+second.URL, "//", "//u:p@"), "")
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		var got string
		if err := brokerOf("source", nil, nodes...).API(ctx, http.MethodGet, "/api/definitions", nil, &got); got != want {
			t.Errorf("it has the answer %q, and not that of the %s node: %v", got, want, err)
		}
		cancel()
	}
}
