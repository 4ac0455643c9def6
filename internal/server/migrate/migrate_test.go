package migrate

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
)

// JSON shows each byte that is not UTF-8 as U+FFFD, which another queue may really have in its name.
func TestQueuesThatTheSourceListsUnderOneNameFail(t *testing.T) {
	j := &Job{listed: []listed{{VHost: "a", Name: "n\uFFFD"}, {VHost: "b", Name: "n\uFFFD"}, {VHost: "a", Name: "n\uFFFD"}}}
	if err := j.listQueues(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, a := range j.Report().Queues {
		if a.Pending() != (a.VHost == "a") {
			t.Errorf("the account is %+v", a)
		}
	}
}

// A header can fill its frame, so that the mover's own field does not fit. All other queues would wait for the retries.
func TestAFrameThatTheTargetRefusesIsNotSentAgain(t *testing.T) {
	if !refused(&amqp091.Error{Code: amqp091.FrameError, Server: true}) {
		t.Error("a frame that is too large is tried again")
	}
	if refused(&amqp091.Error{Code: amqp091.FrameError, Reason: "EOF"}) {
		t.Error("a broken connection is not tried again")
	}
}

func TestLostConsumersUseAtMostHalfOfAMessagesDeliveryAttempts(t *testing.T) {
	for limit, want := range map[any]int{nil: 8, -1.0: 8, 100.0: 8, 6.0: 3, 1.0: 1} {
		j := &Job{listed: []listed{{Name: "q", Arguments: map[string]any{"x-delivery-limit": limit}}}}
		if err := j.listQueues(t.Context()); err != nil {
			t.Fatal(err)
		}
		losses := 1
		for !j.queues[0].noteLoss() {
			losses++
		}
		if losses != want {
			t.Errorf("under a limit of %v the queue fails at loss %d, not %d", limit, losses, want)
		}
	}
}

func TestRabbitMQIsNotGivenABindingThatItHas(t *testing.T) {
	binding := func(n string) string {
		return `{"vhost": "/", "source": "x", "destination": "q", "destination_type": "queue", "arguments": {"n": ` + n + `}}`
	}
	j := &Job{definitions: definitions{"bindings": []byte("[" + binding("5") + "," + binding("6") + "]")}}
	j.adaptToRabbitMQ(definitions{"rabbit_version": []byte(`"3.10.8"`), "bindings": []byte("[" + binding("5") + "]")})
	if left := j.definitions.items("bindings"); len(left) != 1 || string(left[0]["arguments"]) != `{"n":6}` {
		t.Errorf("it is given %s", j.definitions["bindings"])
	}
}

func TestASourceWithAnUnfinishedImportIsRefused(t *testing.T) {
	broker := func(definitions string) Broker {
		return Broker{API: func(_ context.Context, _, path string, _, doc any) error {
			if path != "/api/definitions" {
				return nil
			}
			return json.Unmarshal([]byte(definitions), doc)
		}}
	}
	j := new(Job)
	j.From, j.To = broker(`{"unfinished_import": [{"vhost": "v"}]}`), broker(`{}`)
	if err := j.readDefinitions(t.Context()); err == nil || !strings.Contains(err.Error(), "vhost 'v' of the source has not finished") {
		t.Errorf("the answer is %v", err)
	}
}

// Such a node would take the mover's header for the publisher's, and make room for the message by dropping another.
func TestADroverWhoseUpgradeIsNotFinalizedIsRefusedAsTheTarget(t *testing.T) {
	answers := map[string]string{"/api/definitions": `{"product_name": "Drover"}`, "/api/queues": `[]`, "/v1/status?brief=true": `{"cluster_version": {"active": 2}}`}
	j := new(Job)
	j.From.API = func(_ context.Context, _, path string, _, doc any) error {
		return json.Unmarshal([]byte(answers[path]), doc)
	}
	j.To.API = j.From.API
	if err := j.readDefinitions(t.Context()); err == nil || !strings.Contains(err.Error(), "cluster version 2, and could drop") {
		t.Errorf("the answer is %v", err)
	}
}

func TestOnlyTheCountersThatTheSourceHasAddedAreRemoved(t *testing.T) {
	for _, scene := range []struct {
		headers, want amqp.Table
		redelivered   bool
	}{
		{amqp.Table{"x-delivery-count": int64(2), "x-acquired-count": int64(3), "own": "kept"}, amqp.Table{"own": "kept"}, true},
		{amqp.Table{"x-acquired-count": int64(3)}, nil, true},
		{amqp.Table{"x-delivery-count": int64(0)}, nil, false},
		{amqp.Table{"x-delivery-count": int64(7)}, amqp.Table{"x-delivery-count": int64(7)}, false},
	} {
		got := withoutCounters(amqp.Properties{Headers: scene.headers, AppID: "a"}.Encode(), scene.redelivered)
		if want := (amqp.Properties{Headers: scene.want, AppID: "a"}).Encode(); string(got) != string(want) {
			t.Errorf("%v became %q", scene.headers, got)
		}
	}
}
