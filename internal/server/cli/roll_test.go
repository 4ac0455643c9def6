package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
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
