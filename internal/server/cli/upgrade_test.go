package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestFinalizeIsNotDoneUntilEveryQueueHasItsCopies(t *testing.T) {
	var isWhole atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(meta.Status{Whole: isWhole.Load(), Version: meta.VersionStatus{Active: version.Fourth, Target: version.Fourth}})
	}))
	defer server.Close()
	sh := newShell(t, "http://admin:password@"+server.Listener.Addr().String())
	sh.run("upgrade finalize --timeout 300ms").expect(exitTimedOut, "has version 4", "may still have one copy")
	isWhole.Store(true)
	sh.run("upgrade finalize").expect(0, "No node can go back")
}
