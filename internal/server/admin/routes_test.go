package admin_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// These say who may use each route, without looking at what the route says of itself.
// A new one is for administrators alone until it is listed here.
var (
	forEverybody = regexp.MustCompile(`^GET /api/whoami$`)
	forTeams     = regexp.MustCompile(`^GET (/v1/(queues|drops|top)|/metrics/queues|/api/(overview|version|cluster-name|extensions|vhosts|vhosts/{vhost}(/connections|/channels)?))$|` +
		`^GET /api/(queues|exchanges|bindings|connections|channels|consumers|policies|operator-policies|parameters|vhost-limits|` +
		`feature-flags|deprecated-features|health|healthchecks|aliveness-test)\b`)
	forManagers     = regexp.MustCompile(`^(PUT|POST|DELETE) /api/(queues|exchanges|bindings|connections)/`)
	forPolicymakers = regexp.MustCompile(`^(PUT|DELETE) /api/policies/`)
	forMonitors     = regexp.MustCompile(`^GET /(v1|api/nodes|api/global-parameters)\b|^POST /v1/(drain/preview|safe-to-stop)$`)
)

// teamCluster has a manager and a policymaker in the vhost "team". All that is another's has "secret" in its name.
func teamCluster(t *testing.T) *admintest.Cluster {
	c := admintest.New(t, 3, 1, 1)
	const all, policy = `{"configure": ".*", "write": ".*", "read": ".*"}`, `{"pattern": "secret", "definition": {"max-length": 5}}`
	login := `{"password_hash": "` + admintest.RabbitPasswordHash + `", "tags": `
	for _, r := range [][2]string{
		{"PUT /api/vhosts/team", ""}, {"PUT /api/vhosts/secret", ""},
		{"PUT /api/users/manager", login + `"management"}`}, {"PUT /api/permissions/team/manager", all},
		{"PUT /api/users/policymaker", login + `"policymaker"}`}, {"PUT /api/permissions/team/policymaker", all},
		{"PUT /api/queues/secret/secret", ""}, {"PUT /api/exchanges/secret/secret", `{"type": "fanout"}`},
		{"POST /api/bindings/secret/e/secret/q/secret", `{}`}, {"PUT /api/vhost-limits/secret/max-queues", `{"value": 9}`},
		{"PUT /api/policies/secret/secret", policy}, {"PUT /api/operator-policies/secret/secret", policy},
	} {
		method, path, _ := strings.Cut(r[0], " ")
		if w := c.Call(root, method, path, r[1]); w.Code >= 300 {
			t.Fatalf("%s: %d %s", r[0], w.Code, w.Body)
		}
	}
	return c
}

// call fills a pattern's wildcards. Its body is no JSON, so that little is changed.
func call(c *admintest.Cluster, user, pattern, vhost, name string) (refused bool, answer string) {
	method, path, _ := strings.Cut(pattern, " ")
	path = strings.NewReplacer("{vhost}", vhost, "{user}", user, "{kind}", "q", "{component}", "operator_policy").Replace(path)
	w := c.Call(user, method, regexp.MustCompile(`{\w+}`).ReplaceAllString(strings.Replace(path, "//", "/x/", 1), name), "?")
	return w.Code == http.StatusUnauthorized || w.Code == http.StatusForbidden, fmt.Sprintf("%d %s", w.Code, w.Body)
}

func TestEveryRouteAdmitsOnlyTheRolesThatItShould(t *testing.T) {
	c := teamCluster(t)
	for _, route := range admin.AllRoutes() {
		p := route.Pattern
		team := forEverybody.MatchString(p) || forTeams.MatchString(p)
		manager := team || forManagers.MatchString(p)
		for user, allowed := range map[string]bool{
			"":                    false,
			admintest.Application: forEverybody.MatchString(p),
			"manager":             manager,
			"policymaker":         manager || forPolicymakers.MatchString(p),
			watcher:               (team || forMonitors.MatchString(p)) && !strings.Contains(p, "aliveness"), // That test writes.
		} {
			if refused, answer := call(c, user, p, "team", "x"); refused == allowed {
				t.Errorf("%s as %q: %.200s", p, user, answer)
			}
		}
	}
}

func TestNoRouteShowsATeamAnothersVHost(t *testing.T) {
	c := teamCluster(t)
	others := regexp.MustCompile(`secret|q0000|10\.0\.0\.9|"/"`) // The last three are in the vhost "/".
	for _, route := range admin.AllRoutes() {
		for _, user := range []string{"manager", "policymaker"} {
			p := route.Pattern
			if refused, answer := call(c, user, p, "secret", "secret"); strings.Contains(p, "{vhost}") && !refused {
				t.Errorf("%s as %s, in another's vhost: %.200s", p, user, answer)
			}
			for _, query := range []string{"", "?vhost=%2F", "?page=1", "?page=1&sort=messages", "?limit=1000"} {
				if _, answer := call(c, user, p+query, "team", "x"); strings.HasPrefix(answer, "2") && others.MatchString(answer) {
					t.Errorf("%s as %s: %.500s", p+query, user, answer)
				}
			}
		}
	}
}

func TestNoRouteTakesAnUnknownKeyInSilence(t *testing.T) {
	c := teamCluster(t)
	for _, route := range admin.AllRoutes() {
		method, path, _ := strings.Cut(route.Pattern, " ")
		if method != http.MethodPut && method != http.MethodPost {
			continue
		}
		path = regexp.MustCompile(`{\w+}`).ReplaceAllString(strings.ReplaceAll(path, "{kind}", "q"), "secret")
		body := `{"surprise": 1}`
		switch {
		case strings.Contains(path, "definitions"):
			body = `{"surprise": 1, "queues": []}`
		case strings.Contains(path, "policies"):
			body = `{"surprise": 1, "pattern": ""}`
		}
		w := c.Call(root, method, path, body)
		isNamed := strings.Contains(w.Body.String()+w.Header().Get("Drover-Warning"), "surprise")
		takesNoJSON := regexp.MustCompile(`/(backup|restore|import/step|api/parameters)\b`).MatchString(path) && w.Code >= http.StatusBadRequest
		if !isNamed && !takesNoJSON {
			t.Errorf("%s: %d %.200s", route.Pattern, w.Code, w.Body)
		}
	}
}
