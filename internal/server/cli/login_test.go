package cli

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/oauth2"

	"github.com/drover-mq/drover/internal/amqp/auth/oauth"
	"github.com/drover-mq/drover/internal/server/admin"
)

// The provider enforces PKCE, needs a parameter in each request for a token, and does not say when a token expires.
func TestALoginWorksAndIsRenewedAtAStrictProvider(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	var challenge atomic.Value
	var renewals atomic.Int64
	issue := func(life time.Duration) any {
		part := base64.RawURLEncoding.EncodeToString
		token := part([]byte(`{"alg":"RS256"}`)) + "." + part(fmt.Appendf(nil, `{"exp":%d}`, time.Now().Add(life).Unix())) + ".AA"
		return map[string]string{"access_token": token, "refresh_token": "r"}
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any
		w.Header().Set("Content-Type", "application/json")
		switch hasParam := r.FormValue("resource") == "mq"; {
		case r.URL.Path == admin.SignOnPath:
			endpoints := oauth.LoginEndpoints{Token: "http://" + r.Host + "/token", Device: "http://" + r.Host + "/device"}
			answer = oauth.Client{CommandLineID: "cli", TokenParams: map[string]string{"resource": "mq"}, LoginEndpoints: endpoints}
		case r.URL.Path == "/api/whoami":
			answer = identity{Name: "ann"}
		case r.URL.Path == "/device":
			challenge.Store(r.FormValue("code_challenge"))
			answer = map[string]any{"device_code": "d", "interval": 1}
		case hasParam && oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) == challenge.Load():
			answer = issue(-time.Minute)
		case hasParam && r.FormValue("grant_type") == "refresh_token" && r.FormValue("refresh_token") == "r":
			renewals.Add(1)
			answer = issue(time.Hour)
		default:
			w.WriteHeader(http.StatusBadRequest)
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer server.Close()

	sh := newShell(t, server.URL)
	for _, line := range []string{"login", "whoami", "whoami"} {
		sh.run(line).expect(0, `"ann"`)
	}
	if renewals.Load() != 1 {
		t.Errorf("%d renewals, want 1", renewals.Load())
	}
}
