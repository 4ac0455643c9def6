package admin_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// lateBody lets something happen after a request's login, and before its body.
type lateBody struct {
	meanwhile func()
	io.Reader
}

func (b *lateBody) Read(p []byte) (int, error) {
	if b.meanwhile != nil {
		b.meanwhile()
		b.meanwhile = nil
	}
	return b.Reader.Read(p)
}

func TestASlowRequestDoesNotOutliveTheRightToIt(t *testing.T) {
	type call struct{ method, path, body string }
	leaver := func(tags string) call {
		return call{"PUT", "/api/users/leaver", `{"password_hash": "` + admintest.RabbitPasswordHash + `", "tags": "` + tags + `"}`}
	}
	var (
		deletion    = call{"DELETE", "/api/users/leaver", ""}
		permission  = call{"PUT", "/api/permissions/%2F/leaver", `{"configure": ".*", "write": ".*", "read": ".*"}`}
		makesUser   = call{"PUT", "/api/users/ghost", `{"password_hash": "", "tags": "administrator"}`}
		makesPolicy = call{"PUT", "/api/policies/%2F/ghost", `{"pattern": ".*", "definition": {"max-length": 0}}`}
	)
	for name, scene := range map[string]struct {
		tags      string
		request   call
		meanwhile []call
	}{
		"deleted":              {"administrator", makesUser, []call{deletion}},
		"made again":           {"administrator", makesUser, []call{deletion, leaver("administrator")}},
		"demoted":              {"administrator", makesUser, []call{leaver("monitoring")}},
		"given a new password": {"administrator", makesUser, []call{{"PUT", "/api/users/leaver", `{"password_hash": ""}`}}},
		"put out of the vhost": {"policymaker", makesPolicy, []call{{"DELETE", permission.path, ""}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := admintest.New(t, 3, 1, 0)
			administer := func(calls ...call) {
				for _, k := range calls {
					if w := c.Call(admintest.Administrator, k.method, k.path, k.body); w.Code >= 300 {
						t.Fatalf("%v: %d %s", k, w.Code, w.Body)
					}
				}
			}
			administer(leaver(scene.tags), permission)
			r := admintest.Request("leaver", scene.request.method, scene.request.path, "")
			r.Body = io.NopCloser(&lateBody{func() { administer(scene.meanwhile...) }, strings.NewReader(scene.request.body)})
			answer := admintest.Serve(c.Handler, r)
			made := c.Call(admintest.Administrator, "GET", scene.request.path, "")
			if answer.Code != http.StatusUnauthorized || made.Code != http.StatusNotFound {
				t.Errorf("it was answered with %d %s, and left %s", answer.Code, answer.Body, made.Body)
			}
		})
	}
}

func TestOnlyAdministratorsReadOfUsersAndPermissionsInTheAudit(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	for _, change := range [][3]string{
		{"PUT", "/api/users/hidden", `{"password_hash": ""}`},
		{"PUT", "/api/permissions/%2F/hidden", `{"read": "^payroll$"}`},
		{"PUT", "/api/topic-permissions/%2F/hidden", `{"exchange": "amq.topic", "read": "^payroll$"}`},
		{"DELETE", "/api/topic-permissions/%2F/hidden"}, {"DELETE", "/api/permissions/%2F/hidden"}, {"DELETE", "/api/users/hidden"},
		{"PUT", "/api/vhosts/shown"},
	} {
		c.Call(admintest.Administrator, change[0], change[1], change[2])
	}
	for user, want := range map[string]int{admintest.Administrator: 6, admintest.Monitor: 0} {
		if audit := c.Call(user, "GET", "/v1/audit", "").Body.String(); strings.Count(audit, "hidden") != want || !strings.Contains(audit, "shown") {
			t.Errorf("%s reads %s", user, audit)
		}
	}
}

func TestOnlyAdministratorsReadOfAUsersLimitsInTheAudit(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	c.Call(admintest.Administrator, "PUT", "/api/users/hidden", `{"password_hash": ""}`)
	c.Call(admintest.Administrator, "PUT", "/api/user-limits/hidden/max-connections", `{"value": 3}`)
	c.Call(admintest.Administrator, "DELETE", "/api/user-limits/hidden/max-connections", "")
	for user, want := range map[string]int{admintest.Administrator: 3, admintest.Monitor: 0} {
		if audit := c.Call(user, "GET", "/v1/audit", "").Body.String(); strings.Count(audit, "hidden") != want {
			t.Errorf("%s reads %s", user, audit)
		}
	}
}

func TestARequestThatWasNotCarriedOutIsNotAnsweredAsDone(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	halfClosed, cancel := context.WithCancel(t.Context())
	cancel()
	for range 50 { // Whether it gets a turn is up to a select.
		r := admintest.Request(admintest.Administrator, "DELETE", "/api/users/"+admintest.Application, "")
		if w := admintest.Serve(c.Handler, r.WithContext(halfClosed)); w.Code < 300 {
			t.Fatalf("it was answered with %d", w.Code)
		}
	}
}

func TestAChangeToAUserUndoesNoneThatOverlapsIt(t *testing.T) {
	const path, password = "/api/users/bob", `"password_hash": "` + admintest.RabbitPasswordHash + `"`
	for name, scene := range map[string]struct{ slow, method, meanwhile string }{
		"a password beside a demotion": {"{" + password + "}", "PUT", `{"tags": ""}`},
		"a password beside a deletion": {"{" + password + "}", "DELETE", ""},
		"a role beside a password":     {`{"tags": "administrator"}`, "PUT", `{"password_hash": ""}`},
		"a role beside a deletion":     {`{"tags": "administrator"}`, "DELETE", ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := admintest.New(t, 3, 1, 0)
			c.Call(admintest.Administrator, "PUT", path, `{"tags": "administrator", `+password+"}")
			isAdministrator := func() bool { return c.Call("bob", "GET", "/api/users", "").Code == http.StatusOK }
			if !isAdministrator() {
				t.Fatal("the user was not made")
			}
			r := admintest.Request(admintest.Administrator, "PUT", path, "")
			r.Body = io.NopCloser(&lateBody{func() { c.Call(admintest.Administrator, scene.method, path, scene.meanwhile) }, strings.NewReader(scene.slow)})
			if admintest.Serve(c.Handler, r); isAdministrator() {
				t.Error("the old password is an administrator's again")
			}
		})
	}
}

func TestAWaiverGoesByTheLatestOperatorsThatAnyNodeKnows(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	c.SetDown(true, "n3")
	same, _ := c.Cluster().User(admintest.Administrator)
	demoted, changed := same, same
	demoted.Tags, changed.PasswordHash = []string{"monitoring"}, "another"
	for name, scene := range map[string]struct {
		later []meta.User
		want  int
	}{
		"unchanged":            {[]meta.User{same}, http.StatusOK},
		"deleted":              {nil, http.StatusUnauthorized},
		"demoted":              {[]meta.User{demoted}, http.StatusUnauthorized},
		"given a new password": {[]meta.User{changed}, http.StatusUnauthorized},
	} {
		c.SetFaults(admintest.Faults{LaterOperators: &registrar.Operators{Users: scene.later}})
		if w := c.Call(admintest.Administrator, "POST", "/v1/proceed-without", `{"nodes": ["n3"], "accept_risk": true}`); w.Code != scene.want {
			t.Errorf("%s: %d %s", name, w.Code, w.Body)
		}
	}
}
