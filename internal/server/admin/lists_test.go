package admin_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

func apply(t *testing.T, c *admintest.Cluster, cmd meta.Command) {
	t.Helper()
	c.Do(cmd, func(_ meta.Result, err error) {
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestAListThatWouldFillTheMemoryIsStreamedOrRefused(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	for i := range 120 { // Each takes 600 KB as JSON.
		apply(t, c, meta.DeclareQueue{VHost: "/", Name: fmt.Sprint(i), Durable: true, Args: amqp.Table{"a": strings.Repeat("\x01", 100_000)}})
	}
	for query, refused := range map[string]bool{
		"?sort=name": true, "?page=1": true, "?page=1&name=.&use_regex=true": true, "?page=1&page_size=10": false,
	} {
		w := c.Call(admintest.Administrator, "GET", "/api/queues"+query, "")
		if w.Code == http.StatusOK == refused || refused && !strings.Contains(w.Body.String(), "list-bytes") {
			t.Errorf("%s: %d %.200s", query, w.Code, w.Body)
		}
	}
}

func TestPoliciesAreFetchedInPartsAndOnlyToBeShown(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	const count = meta.PartItems/2 + 100 // of each kind
	var many meta.Import
	for i := range 2 * count {
		many.Definitions.Policies = append(many.Definitions.Policies,
			meta.Policy{VHost: "/", Name: fmt.Sprint(i / 2), Pattern: "^q$", Definition: amqp.Table{"max-length": 1}, Operator: i%2 == 0})
	}
	apply(t, c, many)

	c.Definitions(false, func(d *meta.Definitions, _ error) {
		if len(d.Policies) > 0 {
			t.Errorf("every request for the catalog brings %d policies", len(d.Policies))
		}
	})
	for _, path := range []string{"/api/policies", "/api/operator-policies/%2F", "/api/parameters"} {
		var listed []struct{ Name string }
		err := json.Unmarshal(c.Call(admintest.Administrator, "GET", path, "").Body.Bytes(), &listed)
		names := map[string]bool{}
		for _, p := range listed {
			names[p.Name] = true
		}
		if err != nil || len(listed) != count || len(names) != count {
			t.Errorf("%s lists %d policies with %d names, of %d: %v", path, len(listed), len(names), count, err)
		}
	}
}
