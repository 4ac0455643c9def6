package migrate

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyClassicQueuesThatAllSayTheyAreEmptySpareTheWaitForStatistics(t *testing.T) {
	const empty = `{"name": "q", "type": "classic", "messages": 0}`
	for _, c := range []struct {
		live                string
		isClassic, isSpared bool
	}{
		{empty, true, true},
		{empty + `, {"name": "own", "type": "classic", "exclusive": true, "messages": 1}`, true, true},
		{empty + `, {"name": "new", "type": "classic", "messages": 0}`, true, false},
		{`{"name": "q", "type": "classic", "messages": 1, "messages_unacknowledged": 1}`, true, false},
		{`{"name": "q", "type": "classic"}`, true, false},
		{``, true, false},
		{`{"name": "q", "type": "quorum", "messages": 0}`, true, false},
		{`{"name": "q", "type": "quorum", "messages": 0}`, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			j := &Job{fromProduct: product{major: 4, minor: 2}, queues: []*queue{{Account: Account{Name: "q"}, countsTruly: c.isClassic}}}
			j.From = answering(map[string]string{liveTotals: "[" + c.live + "]", "/api/queues": `[{"name": "q", "messages": 1}]`})
			began, first := time.Now(), j.From.API
			j.From.API = func(ctx context.Context, method, path string, body, doc any) error {
				if time.Since(began) > 0 { // By now the queue has a message, whoever is asked.
					path = "/api/queues"
				}
				return first(ctx, method, path, body, doc)
			}
			err := j.countHeld(t.Context())
			if err != nil || (time.Since(began) == 0) != c.isSpared || slices.ContainsFunc(j.Report().Queues, Account.Pending) == c.isSpared {
				t.Errorf("after %s it took %v to report %+v: %v", c.live, time.Since(began), j.Report().Queues, err)
			}
		})
	}
}

func TestLargeMessagesNarrowTheWindowAlthoughTheFirstListHasNoStatistics(t *testing.T) {
	j := &Job{fromProduct: product{major: 4, minor: 2}, queues: []*queue{{Account: Account{Name: "q", Left: 100}}, {Account: Account{Name: "left", Skipped: "it is a stream"}}}}
	j.Window, j.From = 256, answering(map[string]string{
		"/api/queues?columns=vhost,name,messages,message_bytes": `[{"name": "q", "messages": 100, "message_bytes": 419430400}, {"name": "left", "messages": 7}]`,
	})
	if err := j.readStatistics(t.Context()); err != nil || j.queues[0].window != 4 || j.queues[1].Left != 7 {
		t.Errorf("the window is %d, and the skipped queue has %d: %v", j.queues[0].window, j.queues[1].Left, err)
	}
}

// The statistics are a minute old, and say that every queue is empty.
func TestRabbitMQsStatisticsDoNotHideWhatAQueueHolds(t *testing.T) {
	const reported = `[{"name": "c", "type": "classic", "messages": 0}, {"name": "q", "type": "quorum", "messages": 0}]`
	for live, want := range map[string][2]int{
		`[{"name": "c", "type": "classic", "messages": 10}, {"name": "q", "type": "quorum", "messages": 0}]`: {10, 0},
		`[{"name": "c", "type": "classic", "messages": 0}, {"name": "q", "type": "quorum", "messages": 3}]`:  {0, 3},
		reported: {0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			j := &Job{fromProduct: product{major: 4, minor: 2}, queues: []*queue{{Account: Account{Name: "c"}, countsTruly: true}, {Account: Account{Name: "q"}}}}
			j.From = answering(map[string]string{liveTotals: live, "/api/queues": reported})
			if err := j.countHeld(t.Context()); err != nil || [2]int{j.queues[0].Held, j.queues[1].Held} != want {
				t.Errorf("after %s it reports %+v: %v", live, j.Report().Queues, err)
			}
		})
	}
}
