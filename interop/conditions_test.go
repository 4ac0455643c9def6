package interop

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// An editor on each node counts up in one policy's priority. Two saves of one count would be a lost update.
func TestConditionalEditsLoseNoUpdateThroughADrainAndAKill(t *testing.T) {
	t.Parallel()
	const path, body = "/api/policies/%2F/counter", `{"pattern": "^none$", "priority": %d, "definition": {"max-length": 1}}`
	h := startCluster(t, 4)
	apiOf(h.node(0)).do(t, "PUT "+path, fmt.Sprintf(body, 0), nil)

	ctx, stop := context.WithCancel(t.Context())
	countUp := func(url string) (count, status int) {
		r, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		read, err := http.DefaultClient.Do(r)
		if err != nil {
			return 0, 0
		}
		defer read.Body.Close()
		var p struct{ Priority int }
		if json.NewDecoder(read.Body).Decode(&p) != nil || read.StatusCode != http.StatusOK {
			return 0, 0
		}
		r, _ = http.NewRequestWithContext(ctx, http.MethodPut, url, strings.NewReader(fmt.Sprintf(body, p.Priority+1)))
		r.Header.Set("If-Match", read.Header.Get("ETag"))
		written, err := http.DefaultClient.Do(r)
		if err != nil {
			return 0, 0
		}
		written.Body.Close()
		return p.Priority + 1, written.StatusCode
	}
	var counts sync.Map
	var saves, refusals atomic.Int64
	var editors sync.WaitGroup
	defer editors.Wait()
	defer stop()
	for _, n := range h.Nodes() {
		editors.Go(func() {
			for ctx.Err() == nil && n.Running() {
				switch count, status := countUp(string(apiOf(n)) + path); status {
				case http.StatusNoContent:
					saves.Add(1)
					if _, twice := counts.LoadOrStore(count, true); twice {
						t.Errorf("%d was saved twice", count)
					}
				case http.StatusPreconditionFailed:
					refusals.Add(1)
				}
			}
		})
	}
	contend := func() {
		saved, refused := saves.Load(), refusals.Load()
		eventually(t, "edits are saved and refused", func() bool { return saves.Load() > saved+20 && refusals.Load() > refused+20 })
	}
	contend()
	h.drain(t, h.node(3))
	contend()
	h.kill(h.metadataLeader(t))
	contend()
}
