package rabbit_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// statusIf makes a request with a header, such as "If-Match: *".
func statusIf(c *admintest.Cluster, header, request, body string) int {
	method, path, _ := strings.Cut(request, " ")
	name, value, _ := strings.Cut(header, ": ")
	r := admintest.Request(admintest.Administrator, method, path, body)
	r.Header.Set(name, value)
	return admintest.Serve(c.Handler, r).Code
}

const ifNew = "If-None-Match: *"

func ifUnchanged(c *admintest.Cluster, path string) string {
	return "If-Match: " + c.Call(admintest.Administrator, "GET", path, "").Header().Get("ETag")
}

func wantStatusIf(t *testing.T, c *admintest.Cluster, header, request, body string, want int) {
	t.Helper()
	if got := statusIf(c, header, request, body); got != want {
		t.Errorf("%s with %s: got %d, want %d", request, header, got, want)
	}
}

const limitingPolicy = `{"pattern": "^q", "definition": {"max-length": %d}}`

func TestASettingIsChangedOnlyIfItsConditionHolds(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	for path, body := range map[string]string{
		"/api/users/ann":               `{"password_hash": "", "tags": "t%d"}`,
		"/api/permissions/%2F/app":     `{"read": "r%d"}`,
		"/api/policies/%2F/p":          limitingPolicy,
		"/api/operator-policies/%2F/p": limitingPolicy,
	} {
		put := func(header string, value, want int) {
			t.Helper()
			wantStatusIf(t, c, header, "PUT "+path, fmt.Sprintf(body, value), want)
		}
		put("If-Match: *", 111, 412)
		put(ifNew, 111, 201)
		stale := ifUnchanged(c, path)
		put(stale, 222, 204)
		put(ifNew, 333, 412)
		put(stale, 333, 412)
		put("If-Match: ", 333, 400)
		put("If-Match: unquoted", 333, 400)
		wantStatusIf(t, c, stale, "DELETE "+path, "", 412)
		play(t, c, step{"GET " + path, "", 200, "222"})
		current := ifUnchanged(c, path)
		wantStatusIf(t, c, current, "DELETE "+path, "", 204)
		put(current, 333, 412)
		play(t, c, step{"GET " + path, "", 404, ""})
	}
}

func TestADeclarationCanInsistOnANewName(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	for path, kind := range map[string]string{"/api/vhosts/v": "", "/api/queues/%2F/q": "quorum", "/api/exchanges/%2F/x": "direct"} {
		wantStatusIf(t, c, ifNew, "PUT "+path, `{"type": "`+kind+`", "description": "first"}`, 201)
		wantStatusIf(t, c, ifNew, "PUT "+path, `{"type": "`+kind+`", "description": "second"}`, 412)
		wantStatusIf(t, c, "If-Match: *", "PUT "+path, `{"type": "`+kind+`"}`, 400)
	}
	play(t, c, step{"GET /api/vhosts/v", "", 200, `"description":"first"`})
}

func TestOfManyEditsOfOneVersionOnlyOneIsSaved(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	const path = "/api/policies/%2F/p"
	for round := range 20 {
		header := ifNew
		if round > 0 {
			header = ifUnchanged(c, path)
		}
		var saved atomic.Int32
		var editors sync.WaitGroup
		for i := range 8 {
			editors.Go(func() {
				if statusIf(c, header, "PUT "+path, fmt.Sprintf(limitingPolicy, 10*round+i)) != http.StatusPreconditionFailed {
					saved.Add(1)
				}
			})
		}
		if editors.Wait(); saved.Load() != 1 {
			t.Fatalf("%d were saved", saved.Load())
		}
	}
}

func TestADeletionCanInsistOnWhatWasRead(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	for _, path := range []string{"/api/vhosts/v", "/api/exchanges/%2F/x"} {
		wantStatusIf(t, c, ifNew, "PUT "+path, `{"type": "direct"}`, 201)
		first := ifUnchanged(c, path)
		wantStatusIf(t, c, first, "DELETE "+path, "", 204)
		wantStatusIf(t, c, ifNew, "PUT "+path, `{"type": "topic"}`, 201)
		wantStatusIf(t, c, first, "DELETE "+path, "", 412)
		wantStatusIf(t, c, ifUnchanged(c, path), "DELETE "+path, "", 204)
	}
	for _, name := range []string{"q", "other"} {
		wantStatusIf(t, c, ifNew, "PUT /api/queues/%2F/"+name, "{}", 201)
	}
	wantStatusIf(t, c, ifUnchanged(c, "/api/queues/%2F/other"), "DELETE /api/queues/%2F/q", "", 412)
	wantStatusIf(t, c, "If-Match: *", "DELETE /api/bindings/%2F/e/x/q/q/key", "", 400)
}

func TestADeletionSparesAnExchangeThatIsMadeAnewWhileItIsOnItsWay(t *testing.T) {
	const path = "/api/exchanges/%2F/x"
	c := admintest.New(t, 3, 1, 0)
	wantStatusIf(t, c, ifNew, "PUT "+path, `{"type": "direct"}`, 201)
	c.SetFaults(admintest.Faults{BeforeDeleteExchange: []meta.Command{
		meta.DeleteExchange{VHost: "/", Name: "x"},
		meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "x", Type: "topic"}},
	}})
	wantStatusIf(t, c, ifUnchanged(c, path), "DELETE "+path, "", 412)
	if code := c.Call(admintest.Administrator, "GET", path, "").Code; code != 200 {
		t.Errorf("a GET of the new exchange gives %d", code)
	}
}

func TestAConditionInTheBodyOfADeleteIsRefused(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	play(t, c,
		step{"PUT /api/vhosts/v", "", 201, ""},
		step{"DELETE /api/queues/v/q", `{"if-empty": true}`, 400, "put it in the query"},
		step{"DELETE /api/exchanges/v/x", `{"if_unused": true}`, 400, "put if-unused in the query"},
	)
	answer := c.Call(admintest.Administrator, "DELETE", "/api/vhosts/v", `{"name": "v", "force": true}`)
	if warning := answer.Header().Get("Drover-Warning"); answer.Code != 204 || warning != `these keys had no effect: "force"` {
		t.Errorf("got %d, with the warning %q", answer.Code, warning)
	}
}
