package migrate

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestAQueueCanBeRenewedWhileItsWorkerWaitsForTheTarget(t *testing.T) {
	q := new(queue)
	out := &sender{link: &link{broker: &Broker{URLs: []url.URL{dyingNode(t)}}}, queue: q}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	q.turn.Lock()
	go func() {
		q.turn.Lock()
		cancel()
		q.turn.Unlock()
	}()
	_ = out.openOutOfTurn(ctx)
	if q.turn.Unlock(); ctx.Err() != context.Canceled {
		t.Error("nobody else had a turn")
	}
}

func TestRenewalsDoNotCrowdTheSourcesLogin(t *testing.T) {
	var queues []string
	for i := range 24 {
		queues = append(queues, fmt.Sprintf(`{"vhost": "v%d", "name": "q", "arguments": {"x-expires": 3600000}}`, i))
	}
	for _, c := range []struct {
		limits, only string
		isRefused    bool
	}{
		{`{"max-connections": 20}`, "", true},
		{`{"max-connections": 47}`, "", true},
		{`{"max-channels": 20}`, "", true},
		{`{"max-connections": 48}`, "", false},
		{`{"max-connections": -1}`, "", false},
		{`{}`, "", false},
		{`{"max-connections": 20}`, "^v1[0-9]/", false},
	} {
		from := answering(map[string]string{
			"/api/definitions": `{"users": [{"name": "u", "limits": ` + c.limits + `}, {"name": "other", "limits": {"max-connections": 1}}]}`,
			"/api/queues":      "[" + strings.Join(queues, ",") + "]",
		})
		from.URLs = []url.URL{{User: url.User("u")}}
		j := &Job{Config: Config{From: from, To: answering(nil), Only: regexp.MustCompile(c.only)}, workers: make([]*worker, 1)}
		if err := errors.Join(j.readDefinitions(t.Context()), j.listQueues(t.Context())); (err != nil) != c.isRefused {
			t.Errorf("with %s and --only '%s': %v", c.limits, c.only, err)
		}
	}
}
