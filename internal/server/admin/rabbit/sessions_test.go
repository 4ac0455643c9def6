package rabbit

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestOnlyRabbitMQsSessionsAreLeftOutOfAnImport(t *testing.T) {
	var queues, bindings []string
	for _, name := range []string{"orders", "mqtt-subscription-aqos0", "mqtt-subscription-aqos1"} {
		queues = append(queues, `{"vhost": "/", "durable": true, "name": "`+name+`"}`)
		bindings = append(bindings, `{"vhost": "/", "source": "amq.topic", "destination_type": "queue", "routing_key": "firmware.v1.2", "destination": "`+name+`"}`)
	}
	for product, want := range map[string]int{"RabbitMQ": 1, "Drover": 3} {
		f := ReadFile(map[string]json.RawMessage{
			"rabbit_version": []byte(`"4.2.5"`), "product_name": []byte(`"` + product + `"`),
			"queues": []byte("[" + strings.Join(queues, ",") + "]"), "bindings": []byte("[" + strings.Join(bindings, ",") + "]"),
		})
		isNamed := strings.Contains(strings.Join(f.Skipped, ""), "sessions of MQTT")
		if len(f.Queues) != want || len(f.Bindings) != want || isNamed != (want < len(queues)) {
			t.Errorf("of %s it takes %d queues and %d bindings, and skips %q", product, len(f.Queues), len(f.Bindings), f.Skipped)
		}
	}
}
