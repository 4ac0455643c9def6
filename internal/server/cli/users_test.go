package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

func TestAddingAUserReplacesNobody(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	sh := newShell(t, c.URL(admintest.Administrator))
	first, second := " --password-file "+file(t, "first\n"), " --password-file "+file(t, "second\n")
	sh.run("user add ann --role monitoring"+first).expect(0, "Saved")
	sh.run("user add ann --role monitoring"+first).expect(0, "exists already")
	for _, flags := range []string{second, " --role administrator" + first, " --role none", " --no-password"} {
		sh.run("user add ann"+flags).expect(exitRefused, "drover user set")
	}

	// Another operator adds the user between the command's look and its request.
	node, _ := url.Parse(c.Server.URL)
	var hasLooked atomic.Bool
	late := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !hasLooked.Swap(true) {
			r.URL.Path += "-not-yet"
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	defer late.Close()
	through := strings.Replace(c.URL(admintest.Administrator), node.Host, late.Listener.Addr().String(), 1)
	sh.run("user add ann --url "+through+second).expect(exitRefused, "drover user set")

	sh.run("vhost list --url " + strings.Replace(c.Server.URL, "//", "//ann:first@", 1)).expect(0)
	sh.run("user list").expect(0, "ann      monitoring")
	for range 2 {
		sh.run("user add bob --no-password").expect(0)
	}
}

func TestAUserWhoCannotUseItsRoleIsSavedWithAWarning(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	sh := newShell(t, c.URL(admintest.Administrator))
	sh.run("user add a:b --role monitoring --password-file -").expect(0, "Saved", "colon")
	sh.run("user set cert --role management --no-password").expect(0, "Saved", "without a password")
	for tags, want := range map[string]string{"admin": "none of the user's tags is a role", "monitoring": "", "impersonator": "", "": ""} {
		request, _ := http.NewRequest(http.MethodPut, c.URL(admintest.Administrator)+"/api/users/u"+tags, strings.NewReader(`{"password": "p", "tags": "`+tags+`"}`))
		request.Header.Set("Content-Type", "application/json")
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		answer.Body.Close()
		if said, _, _ := strings.Cut(answer.Header.Get("Drover-Warning"), ","); said != want || answer.StatusCode != http.StatusCreated || answer.ContentLength > 0 {
			t.Errorf("with the tags %q the answer is %+v", tags, answer)
		}
	}
}
