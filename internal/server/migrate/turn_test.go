package migrate

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rabbitmq/amqp091-go"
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

// expiringVHosts surveys a source with so many queues in each vhost, which expire as the two arguments say.
func expiringVHosts(t *testing.T, limits string, sizes []int, atSource, atTarget time.Duration) (*Job, error) {
	list := func(expiry time.Duration) string {
		var queues []string
		for v, n := range sizes {
			for i := range n {
				queues = append(queues, fmt.Sprintf(`{"vhost": "v%d", "name": "q%d", "arguments": {"x-expires": %d}}`, v, i, expiry.Milliseconds()))
			}
		}
		return "[" + strings.Join(queues, ",") + "]"
	}
	var vhosts []string
	for v := range sizes {
		vhosts = append(vhosts, fmt.Sprintf(`{"name": "v%d"}`, v))
	}
	from := answering(map[string]string{"/api/queues": list(atSource),
		"/api/definitions": `{"users": [{"name": "u", "limits": ` + limits + `}], "vhosts": [` + strings.Join(vhosts, ",") + `]}`})
	from.URLs = []url.URL{{User: url.User("u")}}
	j := &Job{Config: Config{From: from, To: answering(map[string]string{"/api/queues": list(atTarget)})}, workers: make([]*worker, 1)}
	return j, errors.Join(j.readDefinitions(t.Context()), j.listQueues(t.Context()))
}

func TestTheRenewalsOfAllVHostsShareHalfOfTheLoginsChannels(t *testing.T) {
	tens := func(n int) []int { return slices.Repeat([]int{10}, n) }
	for _, c := range []struct {
		sizes     []int
		first     int
		isRefused bool
	}{
		{tens(5), 4, false},
		{tens(20), 1, false},
		{append([]int{200}, tens(16)...), 4, false},
		{append([]int{200}, tens(17)...), 0, true},
	} {
		j, err := expiringVHosts(t, `{"max-channels": 40}`, c.sizes, 25*time.Second, 0)
		if (err != nil) != c.isRefused {
			t.Errorf("with %v: %v", c.sizes, err)
		}
		total := 0
		for v := range c.sizes {
			total += j.usesAt(place{&j.From, fmt.Sprint("v", v)})
		}
		if first := j.usesAt(place{&j.From, "v0"}); err == nil && (total > 20 || first != c.first) {
			t.Errorf("%v have %d channels, and the first has %d", c.sizes, total, first)
		}
	}
}

func TestQueuesThatExpireOnlyAtTheTargetCountAgainstTheLogin(t *testing.T) {
	for limits, isRefused := range map[string]bool{`{"max-connections": 11}`: true, `{"max-connections": 12}`: false} {
		j, err := expiringVHosts(t, limits, slices.Repeat([]int{1}, 6), 0, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		if err := j.readTargetsSettings(t.Context()); (err != nil) != isRefused {
			t.Errorf("with %s: %v", limits, err)
		}
	}
}

func TestAQueueThatFoundNoChannelLeftIsTriedAgain(t *testing.T) {
	var q queue
	q.fail(&amqp091.Error{Code: amqp091.NotAllowed, Reason: "number of channels opened for user 'u' has reached the maximum allowed user limit of (40)", Server: true})
	if !q.mayRecover {
		t.Error("it has failed for good")
	}
}

func TestFollowingNoQueueLastsUntilTheInterrupt(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := (&Job{Config: Config{Follow: true}}).moveAll(ctx); err != nil || ctx.Err() == nil {
		t.Errorf("it has ended by itself, with %v", err)
	}
}

func TestTheMoverCountsTheConnectionsOfItsLoginsApplications(t *testing.T) {
	for held, workers := range map[int]int{0: 10, 70: 3, 96: 1, 97: 0} {
		from := answering(map[string]string{
			"/api/definitions": `{"users": [{"name": "u", "limits": {"max-connections": 100}}]}`,
			"/api/connections": "[" + strings.Repeat(`{"user": "u"}, `, held) + `{"user": "other"}]`,
		})
		from.URLs = []url.URL{{User: url.User("u")}}
		j := &Job{Config: Config{From: from, To: answering(nil)}, workers: make([]*worker, 32)}
		if err := j.readDefinitions(t.Context()); (err != nil) != (workers == 0) || err == nil && len(j.workers) != workers {
			t.Errorf("beside %d connections it has %d workers: %v", held, len(j.workers), err)
		}
	}
}

func TestTheMoverCountsAVHostsApplicationsAtEitherBroker(t *testing.T) {
	for held, workers := range map[int]int{0: 10, 70: 3, 96: 1, 99: 0} {
		for crowded := range 2 {
			var ends [2]Broker
			for i := range ends {
				ends[i] = answering(map[string]string{
					"/api/definitions": `{"parameters": [{"component": "vhost-limits", "vhost": "v", "value": {"max-connections": 100}}]}`,
					"/api/queues":      `[{"vhost": "v", "name": "q"}]`,
					"/api/connections": "[" + strings.Repeat(`{"vhost": "v"}, `, map[int]int{crowded: held}[i]) + `{"vhost": "other"}]`,
				})
			}
			ends[0].URLs = []url.URL{{Scheme: "amqp", Host: "127.0.0.1"}}
			j := &Job{Config: Config{From: ends[0], To: ends[1]}, workers: make([]*worker, 32)}
			err := errors.Join(j.readDefinitions(t.Context()), j.listQueues(t.Context()), j.checkRoomInVHosts(t.Context()))
			if (err != nil) != (workers == 0) || err == nil && j.workersOf("v") != workers {
				t.Errorf("beside %d connections at broker %d it has %d workers: %v", held, crowded, j.workersOf("v"), err)
			}
		}
	}
}
