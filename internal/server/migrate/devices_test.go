package migrate

import (
	"errors"
	"regexp"
	"strings"
	"testing"
)

func TestASubscriptionGetsRabbitMQsOwnBindingOnTheWayBack(t *testing.T) {
	binding := func(queue, key, arguments string) string {
		return `{"vhost": "/", "source": "amq.topic", "destination_type": "queue", "destination": "` + queue + `", "routing_key": "` + key + `", "arguments": ` + arguments + `}`
	}
	j := &Job{definitions: definitions{"bindings": []byte("[" + strings.Join([]string{
		binding("mqtt-subscription-aqos1", "firmware.v1/2", "{}"), binding("mqtt-subscription-bqos1", "news", `{"x-mqtt-qos": 0}`), binding("orders", "a/b", `{"x": 1}`),
	}, ",") + "]")}}
	j.adaptSessionsToRabbitMQ()
	var got []string
	for _, b := range j.definitions.items("bindings") {
		got = append(got, b.text("routing_key")+string(b["arguments"]))
	}
	if strings.Join(got, " ") != `firmware.v1.2{} news{} a/b{"x":1}` || len(j.refused) != 1 || !strings.Contains(j.refused[0], "aqos1") {
		t.Errorf("the bindings are %q, and it lists %q", got, j.refused)
	}
}

func TestWhatRabbitMQDoesNotShowIsLeftBehindUnlessItIsSkipped(t *testing.T) {
	const queues = `[{"vhost": "/", "name": "jobs"}, {"vhost": "/", "name": "mqtt-subscription-aqos1"}]`
	for skip, want := range map[string]int{"^$": 3, "amq.delayed.": 2, "amq.delayed.|" + strings.Trim(devicesPattern, "'"): 0} {
		j := &Job{Config: Config{Skip: regexp.MustCompile(skip)}}
		j.From = answering(map[string]string{
			"/api/definitions": `{"rabbit_version": "3.13.0", "vhosts": [{"name": "/"}], "queues": ` + queues + `,
				"exchanges": [{"vhost": "/", "name": "later", "type": "x-delayed-message"}, {"vhost": "/", "name": "unbound", "type": "x-delayed-message"}],
				"bindings": [{"vhost": "/", "source": "later", "destination_type": "queue", "destination": "jobs"}]}`,
			"/api/queues": queues, "/api/overview": `{"listeners": [{"protocol": "mqtt"}]}`,
		})
		j.To = answering(map[string]string{
			"/api/definitions": `{"product_name": "Drover"}`, "/v1/status?brief=true": `{"cluster_version": {"active": 7}}`, "/api/overview": `{"listeners": [{"protocol": "mqtt"}]}`,
		})
		ctx := t.Context()
		if err := errors.Join(j.readDefinitions(ctx), j.listQueues(ctx), j.listDelayedExchanges(ctx), j.noteClients(ctx)); err != nil {
			t.Fatal(err)
		}
		report := j.Report()
		if len(report.LeftBehind) != want || strings.Contains(strings.Join(report.LeftBehind, ""), "unbound") || strings.Contains(strings.Join(report.Notes, ""), "also listens") {
			t.Errorf("with --skip %s it leaves behind %q, and notes %q", skip, report.LeftBehind, report.Notes)
		}
	}
}
