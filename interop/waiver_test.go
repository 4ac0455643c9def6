package interop

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestADeletedAdministratorCannotProceedWithoutSilentNodes(t *testing.T) {
	h := startCluster(t, 3)
	stale, other, dead := h.node(2), h.node(0), h.node(1)
	apiOf(other).do(t, "PUT /api/users/ann", `{"password": "a-password", "tags": "administrator"}`, nil)
	address, err := url.Parse(string(apiOf(stale)))
	must(t, err)
	address.User = url.UserPassword("ann", "a-password")
	asAnn := api(address.String())
	eventually(t, "it knows the user", func() bool { return asAnn.try(t, "GET /api/whoami", "", nil) == http.StatusOK })
	stale.Pause()
	eventually(t, "it shows as down", func() bool {
		out, _ := h.Command(t.Context(), other, "status").Output()
		return strings.Contains(string(out), "node_down")
	})
	eventually(t, "the user is deleted", func() bool {
		status := apiOf(other).try(t, "DELETE /api/users/ann", "", nil)
		return status == http.StatusNoContent || status == http.StatusNotFound
	})
	other.Kill()
	dead.Kill()
	stale.Resume()

	waiver := `{"nodes": ["` + dead.Name + `"], "accept_risk": true}`
	status := 0
	eventually(t, "it judges the login", func() bool {
		status = asAnn.try(t, "POST /v1/proceed-without", waiver, nil)
		return status < http.StatusInternalServerError
	})
	hasLogged := func(text string) bool {
		log, err := os.ReadFile(stale.LogPath())
		must(t, err)
		return strings.Contains(string(log), text)
	}
	must(t, other.Start())
	eventually(t, "the waiver is dropped", func() bool { return status == http.StatusUnauthorized || hasLogged("dropped a proceed-without") })
	if hasLogged("no longer waiting for") {
		t.Error("the deleted administrator was let in")
	}

	other.Kill()
	out, err := h.Command(t.Context(), nil, "proceed-without", dead.Name, "--accept-risk", "--at", stale.PeerAddress(), "--secret-file", filepath.Join(h.Dir, "secret")).CombinedOutput()
	if err != nil || !hasLogged("no longer waiting for") {
		t.Errorf("with the secret: %v\n%s", err, out)
	}
}
