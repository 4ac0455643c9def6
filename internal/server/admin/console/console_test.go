package console_test

import (
	"context"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// TestEveryPartIsServed follows the page's links and imports, which must all stay within the binary.
func TestEveryPartIsServed(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	link := regexp.MustCompile(`(?:src=|href=|} from )"([^#].*?)"`)
	seen := map[string]bool{}
	for paths := []string{"/"}; len(paths) > 0; paths = paths[1:] {
		w := c.Call("", "GET", paths[0], "")
		if w.Code != http.StatusOK || !strings.Contains(w.Header().Get("Content-Security-Policy"), "default-src 'self'") {
			t.Fatalf("%s: %d %v", paths[0], w.Code, w.Header())
		}
		for _, m := range link.FindAllStringSubmatch(w.Body.String(), -1) {
			if path := "/" + strings.Replace(m[1], "./", "console/", 1); !seen[path] {
				seen[path], paths = true, append(paths, path)
			}
		}
	}
	if !seen["/console/flow.js"] {
		t.Errorf("reached only %v", seen)
	}
}

func TestInABrowser(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("this needs chromium, and a few seconds")
	}
	c := admintest.New(t, 4, 2, 20)
	c.SetDown(true, "n2", "n3")
	c.Call(admintest.Administrator, "PUT", "/api/queues/%2F/%3Cscript%3E", "")
	c.Call(admintest.Administrator, "POST", "/v1/drain", `{"rack": "r3"}`)

	uncounted := admintest.New(t, 3, 1, 2)
	uncounted.SetFaults(admintest.Faults{Uncounted: true})

	for address, wanted := range map[string][]string{
		uncounted.URL(admintest.Monitor) + "/#queues":           {"1–2 of 2", ">?</td>", ">?</strong>"},
		uncounted.URL(admintest.Monitor) + "/#queue?name=q0001": {"They cannot be listed just now.", "No policy applies.", ">?</strong>"},
		c.URL(admintest.Monitor): {"watcher (read only)", "Critical: queues unavailable", "so that their clients wait: 7",
			`class="rack draining"`, `class="node down"`, "7 queues: a majority of the copies is unreachable (n2, n3)", `class="trace"`},
		c.URL(admintest.Monitor) + "/#queues": {"&lt;script&gt;", "1–21 of 21", `class="trace"`},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		page, err := exec.CommandContext(ctx, browser, "--headless", "--no-sandbox", "--disable-background-networking",
			"--user-data-dir="+t.TempDir(), "--virtual-time-budget=2000", "--dump-dom", address).Output()
		cancel()
		if err != nil {
			t.Fatal(err)
		}
		for _, want := range wanted {
			if !strings.Contains(string(page), want) {
				t.Errorf("%s lacks %s", address, want)
			}
		}
	}
}
