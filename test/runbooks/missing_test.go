package runbooks

import (
	"encoding/json"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

func TestMessagesAreMissingOrTheClusterIsSlow(t *testing.T) {
	p := open(t, "missing-messages.md")
	s := play(t, p, cluster.Config{Nodes: 3})
	ch := s.channel()
	for name, arguments := range map[string]amqp.Table{
		"failed": {"x-max-length": 1, "x-overflow": "reject-publish"},
		"orders": {"x-message-ttl": 1, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "failed"},
	} {
		_, err := ch.QueueDeclare(name, true, false, false, false, arguments)
		must(t, err)
	}
	for _, key := range []string{"orders", "orders", "orders", "odrers"} {
		must(t, ch.Publish("", key, false, false, amqp.Publishing{Body: []byte("m")}))
	}

	s.until("drover drops", p.quotes(t, "unroutable"), `"odrers"`)
	s.until("drover drops orders", p.quotes(t, "expired"), p.quotes(t, "WAITING")+": 2 dead letters in queue orders")
	s.fill = map[string]string{"NAME": "orders"}
	s.has(s.run("drover queue show NAME"), "x-message-ttl", "2 wait to be passed on")
	s.has(s.run("drover queues --sort dead-letters"), "orders also has 2 dead letters")
	s.has(s.run("drover queues --sort messages"), "failed")
	s.run("drover consumers NAME")
	s.run("drover audit")

	s.has(s.run("drover status"), "Health: ok")
	s.has(s.run("drover top"), "USER", "CONNECTION", "EXCHANGE")
	s.has(s.run("drover top --by deliveries"), "CONNECTION")
	s.has(s.run("drover drains"), "No drain or repair")
	s.run("drover queues --sort publish-rate")

	var busiest []struct{ Rows []struct{ Name string } }
	must(t, json.Unmarshal([]byte(s.run("drover top", "connections --json")), &busiest))
	s.fill["NAME"] = "'" + busiest[0].Rows[0].Name + "'"
	s.run("drover connection close NAME")
	s.serves()
	s.finish()
}
