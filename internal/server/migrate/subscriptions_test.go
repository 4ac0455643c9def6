package migrate

import (
	"strings"
	"testing"
)

func TestNoOtherProtocolsSubscriptionIsMovedOrDeclared(t *testing.T) {
	var queues, bindings []string
	for _, name := range []string{"plain", "stomp-subscription-x", "mqtt-subscription-aqos1", "mqtt-will-a", "federation: x -> y", "named-by-stomp"} {
		queues = append(queues, `{"vhost": "/", "durable": true, "name": "`+name+`"}`)
		bindings = append(bindings, `{"vhost": "/", "source": "amq.topic", "destination_type": "queue", "destination": "`+name+`"}`)
	}
	list := "[" + strings.Join(queues, ",") + "]"
	j := new(Job)
	j.From = answering(map[string]string{
		"/api/definitions": `{"rabbit_version": "3.13.0", "queues": ` + list + `, "bindings": [` + strings.Join(bindings, ",") + `]}`,
		"/api/queues":      list,
		"/api/connections": `[{"name": "a", "protocol": "STOMP 1.2"}, {"name": "b", "protocol": "AMQP 0-9-1"}]`,
		"/api/consumers": `[{"queue": {"vhost": "/", "name": "named-by-stomp"}, "channel_details": {"connection_name": "a"}},
			{"queue": {"vhost": "/", "name": "plain"}, "channel_details": {"connection_name": "b"}}]`,
	})
	j.To = answering(map[string]string{
		"/api/definitions": `{"product_name": "Drover"}`, "/api/connections": `[]`, "/v1/status?brief=true": `{"cluster_version": {"active": 5}}`,
	})
	if err := j.readDefinitions(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := j.listQueues(t.Context()); err != nil {
		t.Fatal(err)
	}
	chosen := j.chosen()
	if len(chosen) != 2 || chosen[1].Name != "plain" || chosen[1].Error != "" || len(j.queues) != len(queues) {
		t.Fatalf("%d of %d queues are chosen", len(chosen), len(j.queues))
	}
	// Applications of AMQP may share that queue, so it is declared, and the run does not succeed.
	if q := chosen[0]; !strings.Contains(q.Error, "STOMP") || q.mayRecover {
		t.Errorf("%s would be emptied: %q", q.Name, q.Error)
	}
	if len(j.definitions.items("queues")) != 2 || len(j.definitions.items("bindings")) != 2 {
		t.Errorf("the target is given %s and %s", j.definitions["queues"], j.definitions["bindings"])
	}
}
