package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/web"
	"github.com/drover-mq/drover/internal/server/salvage"
)

// The operator has publishers send again whatever the file lists.
func TestSalvageListsOnlyTheMessagesThatItMayHaveGivenUp(t *testing.T) {
	answer := func(status int, doc any) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			_ = json.NewEncoder(w).Encode(doc)
		}
	}
	lost := admin.Salvage{Damaged: true, Messages: 1, Digest: "d", Remains: []salvage.Remains{{MessageID: "m7"}}, RemainsTotal: 1}
	accepted := lost
	accepted.Accepted = true
	sound := answer(http.StatusOK, admin.Salvage{})
	for name, c := range map[string]struct {
		toAccept http.HandlerFunc
		code     int
		says     string
		isListed bool
	}{
		"it is given up":          {answer(http.StatusOK, accepted), 0, "Gave up", true},
		"a sound copy returns":    {sound, 0, "is sound", false},
		"a silent copy holds out": {answer(http.StatusConflict, web.Error{Reason: "add --without"}), exitRefused, "--without", false},
		"the answer is lost":      {answer(http.StatusServiceUnavailable, web.Error{Code: web.CodeTryAgain, Reason: "changed"}), 0, "It is not known", true},
	} {
		t.Run(name, func(t *testing.T) {
			script := make(chan http.HandlerFunc, 2)
			script <- answer(http.StatusOK, lost)
			script <- c.toAccept
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				select {
				case next := <-script:
					next(w, r)
				default:
					sound(w, r)
				}
			}))
			defer node.Close()
			const earlier = "a line of an earlier salvage\n"
			path := file(t, earlier)
			newShell(t, "http://admin:secret@"+node.Listener.Addr().String()).run("salvage q --accept-loss --save "+path).expect(c.code, c.says)
			text, err := os.ReadFile(path)
			if added, kept := strings.CutPrefix(string(text), earlier); err != nil || !kept || strings.Contains(added, "m7") != c.isListed {
				t.Errorf("the file has %q: %v", text, err)
			}
		})
	}
}
