package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/server/admin/web"
)

// dyingNode sends connection.start, and closes the socket at the answer.
func dyingNode(t *testing.T) url.URL {
	const start = "\x01\x00\x00\x00\x00\x00\x1c" + "\x00\x0a\x00\x0a\x00\x09" + "\x00\x00\x00\x00" + "\x00\x00\x00\x05PLAIN" + "\x00\x00\x00\x05en_US" + "\xce"
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		if c, err := l.Accept(); err == nil {
			defer c.Close()
			_, _ = io.WriteString(c, start) // A failure shows at the client.
			_, _ = io.ReadFull(c, make([]byte, len("AMQP0091")+1))
		}
	}()
	return url.URL{Scheme: "amqp", Host: l.Addr().String(), User: url.UserPassword("u", "p")}
}

func TestANodeThatDiesDuringTheLoginHasRefusedNothing(t *testing.T) {
	l := link{broker: &Broker{URLs: []url.URL{dyingNode(t), dyingNode(t)}}}
	if err := l.connect("/"); refused(err) || !errors.Is(err, errUnreachable) || l.next != 2 || strings.Contains(err.Error(), "not allowed") {
		t.Errorf("after %d nodes: %v", l.next, err)
	}
}

// answering is a management API with a fixed answer for some paths.
func answering(answers map[string]string) Broker {
	return Broker{API: func(_ context.Context, _, path string, _, doc any) error {
		if answers[path] == "" {
			return nil
		}
		return json.Unmarshal([]byte(answers[path]), doc)
	}}
}

func TestAnothersUserWithTheMoversNameIsNotReplaced(t *testing.T) {
	for tags, isLeftOver := range map[string]bool{`["impersonator"]`: true, `"impersonator"`: true, `["administrator"]`: false, `"administrator,impersonator"`: false, `[]`: false} {
		j := &Job{Config: Config{From: answering(map[string]string{"/api/definitions": "{}"}),
			To: answering(map[string]string{"/api/definitions": `{"users": [{"name": "drover-migrate", "tags": ` + tags + `}]}`})}}
		if err := j.readDefinitions(t.Context()); (err == nil) != isLeftOver {
			t.Errorf("with the tags %s: %v", tags, err)
		}
	}
}

func TestTheWorkersLeaveMostOfALimitOnConnections(t *testing.T) {
	limit := func(vhost string, n int) string {
		return fmt.Sprintf(`{"component": "vhost-limits", "vhost": %q, "name": "limits", "value": {"max-connections": %d}}`, vhost, n)
	}
	synctest.Test(t, func(t *testing.T) {
		j := &Job{Config: Config{Parallel: 32,
			From: answering(map[string]string{"/api/definitions": `{"users": [{"name": "u", "limits": {"max-connections": 80}}],
				"parameters": [` + limit("source", 20) + "," + limit("target", 50) + "," + limit("none", -1) + `]}`}),
			To: answering(map[string]string{"/api/definitions": `{"parameters": [` + limit("target", 5) + `]}`})}}
		j.From.URLs = []url.URL{{User: url.User("u")}}
		for range j.Parallel {
			j.workers = append(j.workers, &worker{})
		}
		if err := j.readDefinitions(t.Context()); err != nil {
			t.Fatal(err)
		}
		for vhost, want := range map[string]int{"source": 2, "target": 1, "none": 8} {
			var queues []*queue
			for range 40 {
				queues = append(queues, &queue{Account: Account{VHost: vhost}})
			}
			var mu sync.Mutex
			used, done := map[*worker]bool{}, 0
			err := j.each(t.Context(), queues, func(_ context.Context, w *worker, _ *queue) error {
				time.Sleep(time.Second)
				mu.Lock()
				defer mu.Unlock()
				used[w], done = true, done+1
				return nil
			})
			if err != nil || len(used) != want || done != len(queues) {
				t.Errorf("in '%s', %d workers and not %d took %d queues: %v", vhost, len(used), want, done, err)
			}
		}
	})
}

func TestOnlyAQueueThatFoundNoConnectionLeftIsTriedAgain(t *testing.T) {
	for reason, again := range map[string]bool{"connection limit (20) is reached": true, "access to vhost 'v' refused for user 'u'": false} {
		j := &Job{queues: []*queue{{}}}
		j.queues[0].fail(fmt.Errorf("at the source: %w", &amqp091.Error{Code: amqp091.NotAllowed, Reason: reason, Server: true}))
		if j.queues[0].readmit(); (j.queues[0].Error == "") != again {
			t.Errorf("after %q the error is %q", reason, j.queues[0].Error)
		}
	}
}

// A client took the message just before the last count, and the figures are as old as they may be.
func TestDroversFiguresAreBelievedOnlyOnceTheyFollowTheLastCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counted := time.Now()
		j := &Job{fromProduct: product{isDrover: true}, queues: []*queue{{Account: Account{Name: "q"}}}}
		j.From.API = func(_ context.Context, _, _ string, _, doc any) error {
			if time.Since(counted) <= 5*time.Second {
				return json.Unmarshal([]byte(`[{"name": "q", "messages": 0}]`), doc)
			}
			return json.Unmarshal([]byte(`[{"name": "q", "messages": 1}]`), doc)
		}
		if err := j.countHeld(t.Context()); err != nil || j.queues[0].Held != 1 {
			t.Errorf("%d are held: %v", j.queues[0].Held, err)
		}
	})
}

func TestAQueueWhoseNodeWasAwayIsTriedAgain(t *testing.T) {
	for reason, again := range map[string]bool{
		"NOT_FOUND - home node 'r1@h' of durable queue 'q' in vhost '/' is down or inaccessible": true,
		"NOT_FOUND - queue 'q' in vhost '/' process is stopped by supervisor":                    true,
		"NOT_FOUND - no queue 'q' in vhost '/'":                                                  false,
	} {
		err := &amqp091.Error{Code: amqp091.NotFound, Reason: reason, Server: true}
		j := &Job{queues: []*queue{{}, {}}}
		j.queues[0].fail(fmt.Errorf("at the source: %w", err))
		j.queues[1].fail(fmt.Errorf("%w: %w", errUnreadable, err))
		j.queues[0].readmit()
		if j.queues[1].readmit(); (j.queues[0].Error == "") != again || j.queues[1].Error == "" {
			t.Errorf("after %q the errors are %q and %q", reason, j.queues[0].Error, j.queues[1].Error)
		}
	}
}

func TestAQueueThatWasDeclaredDuringTheRunIsReported(t *testing.T) {
	for late, isPending := range map[string]bool{
		`"messages": 100`: true, `"messages": 0, "consumers": 1`: true, `"type": "quorum"`: true, `"messages": 0`: false,
		`"messages": 1, "exclusive": true`: false, `"messages": 1, "auto_delete": true`: true, `"messages": 1, "type": "stream"`: true,
		`"messages": 0, "consumers": 1, "auto_delete": true`: false,
	} {
		for _, known := range [][]*queue{nil, {{Account: Account{Name: "known"}}}} {
			synctest.Test(t, func(t *testing.T) {
				j := &Job{queues: known, Config: Config{From: answering(map[string]string{"/api/queues": `[{"name": "late", ` + late + `}]`})}}
				err := j.countHeld(t.Context())
				if added := j.Report().Queues[len(known):]; err != nil || len(added) > 1 || (len(added) == 1 && added[0].Pending()) != isPending {
					t.Errorf("with %s it adds %+v: %v", late, added, err)
				}
			})
		}
	}
}

func TestASourceWithAPartlyBoundExchangeIsRefused(t *testing.T) {
	j := &Job{Config: Config{From: answering(map[string]string{"/api/definitions": `{"unfinished_exchanges": [{"vhost": "/", "name": "x"}]}`}), To: answering(nil)}}
	if err := j.readDefinitions(t.Context()); err == nil || !strings.Contains(err.Error(), "exchange 'x'") {
		t.Error(err)
	}
}

func TestTheMoversPasswordMeetsTheUsualRules(t *testing.T) {
	for _, rule := range []string{`[a-z]`, `^[a-zA-Z0-9$]{20,100}$`, `[@#%]`, `^.{8,16}$`, `.{40}`, `[A-Z].*[a-z].*[0-9].*\W`} {
		j := new(Job)
		j.To.API = func(_ context.Context, _, _ string, body, _ any) error {
			if !regexp.MustCompile(rule).MatchString(body.(map[string]string)["password"]) {
				return &web.Error{Code: "bad_request"}
			}
			return nil
		}
		if err := j.addUser(t.Context()); err != nil || j.To.ownLogin == nil {
			t.Errorf("under %s: %v", rule, err)
		}
	}
}
