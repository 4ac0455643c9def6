package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
)

func TestFinalizeIsNotDoneUntilEveryQueueHasItsCopies(t *testing.T) {
	var hasCopies atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(meta.Status{Whole: true, Version: meta.VersionStatus{Active: version.Supported.Newest, Target: version.Supported.Newest, CarriedOut: hasCopies.Load()}})
	}))
	defer server.Close()
	sh := newShell(t, "http://admin:password@"+server.Listener.Addr().String())
	sh.run("upgrade finalize --timeout 300ms").expect(exitTimedOut, "may still have one copy")
	hasCopies.Store(true)
	sh.run("upgrade finalize").expect(0, "No node can go back")
}

// oldCluster is a shell for nodes of v0.4.0, of which one is down.
func oldCluster(t *testing.T, raises bool) *shell {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			_ = json.NewEncoder(w).Encode(admin.Outcome{Changed: raises})
			return
		}
		_ = json.NewEncoder(w).Encode(meta.Status{Version: meta.VersionStatus{Active: version.Third, Target: version.Third, Newest: version.Third}})
	}))
	t.Cleanup(server.Close)
	return newShell(t, "http://admin:password@"+server.Listener.Addr().String())
}

func TestFinalizeRefusesAtOnceIfNoNodeHasBeenUpgraded(t *testing.T) {
	oldCluster(t, false).run("upgrade finalize --timeout 1s").expect(exitRefused, "stays at version 3", "drover roll")
}

func TestFinalizeAwaitsNoCopiesOfAVersionThatGivesNone(t *testing.T) {
	oldCluster(t, true).run("upgrade finalize --timeout 1s").expect(0, "has version 3")
}
