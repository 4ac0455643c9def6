//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// TestRabbitMQ4AnswersTheAPIAlike makes the same requests of both brokers. Drover's documents may lack keys, and have a few of their own.
func TestRabbitMQ4AnswersTheAPIAlike(t *testing.T) {
	t.Parallel()
	drover, rabbit := apiOf(startCluster(t, 3).node(0)), startRabbitMQ4(t, 1).api
	// alike requires equal statuses and shapes, and returns Drover's document and RabbitMQ's.
	alike := func(request, body string) (docs [2]any) {
		t.Helper()
		var statuses [2]int
		for i, a := range []api{drover, rabbit} {
			var out any
			if strings.HasPrefix(request, "GET") {
				out = &docs[i]
			}
			statuses[i] = a.try(t, request, body, out)
		}
		if statuses[0] != statuses[1] {
			t.Errorf("%s: Drover answers %d, and RabbitMQ %d", request, statuses[0], statuses[1])
		}
		if differs := shapeDifference(docs[0], docs[1]); differs != "" {
			t.Errorf("%s: %s", request, differs)
		}
		return docs
	}
	sameValues := func(key, path string) {
		t.Helper()
		docs := alike("GET "+path, "")
		if diff := cmp.Diff(valuesOf(key, docs[0]), valuesOf(key, docs[1])); diff != "" {
			t.Errorf("%s: %s", path, diff)
		}
	}
	alike("PUT /api/queues/%2F/jobs", `{"durable": true, "arguments": {"x-queue-type": "quorum"}}`)
	for _, user := range []string{"idle", "busy"} {
		alike("PUT /api/users/"+user, `{"password": "secret", "tags": ""}`)
	}
	alike("PUT /api/permissions/%2F/busy", `{"configure": "", "write": "", "read": ""}`)

	alike("GET /api/version", "")
	sameValues("name", "/api/queues/detailed")
	alike("GET /api/queues/detailed?page=1&page_size=10&name=jo", "")
	sameValues("name", "/api/users/without-permissions")
	alike("GET /api/queues/quorum/%2F/none/status", "")
	const leaders = "quorum-queues-without-elected-leaders/"
	eventually(t, "the queue has a leader", func() bool {
		return drover.try(t, "GET /api/health/checks/"+leaders+"all-vhosts", "", nil) == http.StatusOK
	})
	status := alike("GET /api/queues/quorum/%2F/jobs/status", "")
	wantEqual(t, "the states", fmt.Sprint(valuesOf("Raft State", status[0]), valuesOf("Raft State", status[1])), "[follower follower leader] [leader]")
	wantEqual(t, "the memberships", fmt.Sprint(valuesOf("Membership", status[0]), valuesOf("Membership", status[1])), "[voter voter voter] [voter]")
	for _, check := range []string{
		"alarms", "local-alarms", "virtual-hosts", "is-in-service", "ready-to-serve-clients", "reached-target-cluster-size", "port-listener/1",
		"metadata-store/initialized", "metadata-store/initialized/with-data", "certificate-expiration/1/days",
		"protocol-listener/AMQP0.9.1,management", "protocol-listener/amqp,mqtt",
		leaders + "all-vhosts/", leaders + "vhost/%2F/", leaders + "all-vhosts/pattern/jo", leaders + "vhost/%2F/pattern/jo",
	} {
		alike("GET /api/health/checks/"+check, "")
	}
	alike("POST /api/rebalance/queues", "")

	for _, between := range []string{"/api/bindings/%2F/e/amq.topic/q/jobs", "/api/bindings/%2F/e/amq.topic/e/amq.fanout"} {
		for _, spelling := range strings.Fields("a:b a%3ab a%253Ab a@b=* a%20b a+b a%2Bb a%2520b a%252Bb ~ %7E %257E a:b~ 50%25 50%2525 a%2F%C3%A9 %23 other") {
			for _, key := range []string{"a:b", "a@b=*", "a b", "a+b", "", "~", "50%", "a/é", "#"} {
				body, _ := json.Marshal(map[string]string{"routing_key": key})
				alike("POST "+between, string(body))
			}
			alike("DELETE "+between+"/"+spelling, "")
			sameValues("routing_key", between)
		}
	}
}

// valuesOf returns a key's values in a list of objects, sorted.
func valuesOf(key string, list any) (values []string) {
	items, _ := list.([]any)
	for _, item := range items {
		values = append(values, fmt.Sprint(item.(map[string]any)[key]))
	}
	slices.Sort(values)
	return values
}

// shapeDifference compares the types of the values that both documents have. Objects must have some key in common.
func shapeDifference(drover, rabbit any) string {
	if reflect.TypeOf(drover) != reflect.TypeOf(rabbit) {
		return fmt.Sprintf("Drover has %v, and RabbitMQ %v", drover, rabbit)
	}
	switch ours := drover.(type) {
	case []any:
		if theirs := rabbit.([]any); len(ours) > 0 && len(theirs) > 0 {
			return shapeDifference(ours[0], theirs[0])
		}
	case map[string]any:
		theirs, shared := rabbit.(map[string]any), 0
		for _, key := range slices.Sorted(maps.Keys(ours)) {
			if theirs[key] == nil {
				continue
			}
			shared++
			if differs := shapeDifference(ours[key], theirs[key]); differs != "" {
				return key + ": " + differs
			}
		}
		if shared == 0 && len(ours) > 0 && len(theirs) > 0 {
			return fmt.Sprintf("%v and %v have no key in common", ours, theirs)
		}
	}
	return ""
}
