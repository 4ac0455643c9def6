package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/observe"
	"github.com/drover-mq/drover/test/lab/timeline"
)

func TestQueuesAreJudgedByPlacementAtTheFault(t *testing.T) {
	const safe, doomed = `["a","c","d"]`, `["a","b","c"]`
	for _, c := range []struct {
		name, first, second string
		late, majority      bool
	}{
		{"a queue that moved onto the failing nodes is excused", safe, doomed, false, false},
		{"a queue that moved off them is not", doomed, safe, false, true},
		{"an answer after the fault excuses nothing", safe, doomed, true, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var asked atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				voters := c.first
				if asked.Swap(true) {
					if voters = c.second; c.late {
						<-r.Context().Done()
					}
				}
				fmt.Fprintf(w, `{"queues":[{"name":"q","voters":%s}]}`, voters)
			}))
			defer server.Close()
			var log strings.Builder
			survey := placementSurvey{client: observe.Client{URL: server.URL}, failed: setOf([]string{"a", "b"}), log: &log}
			if err := survey.read(t.Context()); err != nil {
				t.Fatal(err)
			}
			queues := survey.atFault(t.Context(), time.Now().Add(2*surveyMargin))
			if got := timeline.HasMajority(queues[0], survey.failed); got != c.majority || strings.Contains(log.String(), "WARNING") != c.late {
				t.Errorf("has a majority: %v; said: %s", got, &log)
			}
		})
	}
}
