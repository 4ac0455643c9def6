package runbooks

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	amqp "github.com/rabbitmq/amqp091-go"
)

// stirred has queues that combine the settings whose rules are most likely to differ between releases.
var stirred = map[string]amqp.Table{
	"stirred-dead":   {"x-max-length": 30, "x-group-header": "key"},
	"stirred-keys":   {"x-group-header": "key", "x-max-length": 12, "x-delivery-limit": 2, "x-crash-blames": "oldest"},
	"stirred-pauses": {"x-delayed-retry-type": "all", "x-delayed-retry-min": 20, "x-delayed-retry-multiplier": 10, "x-max-priority": 3, "x-max-length": 12, "x-delivery-limit": 4},
	"stirred-once":   {"x-message-deduplication": true, "x-message-deduplication-size": 20, "x-max-length": 12},
	"stirred-all": {
		"x-group-header": "key", "x-group-prefetch": 2, "x-delayed-retry-type": "failed", "x-delayed-retry-min": 30,
		"x-message-deduplication": true, "x-max-length": 20, "x-message-ttl": 2000, "x-delivery-limit": 3,
	},
}

// stir does seeded things to those queues through a node, and leaves them part of the way. It judges no answer: the
// releases may differ in what their gateways ask, but every copy must reach the same state from the same log.
func (u *upgrading) stir(via string) {
	u.stirs++
	t, random, names := u.t, rand.New(rand.NewPCG(u.stirs, 0)), slices.Sorted(maps.Keys(stirred))
	conn, declarer := u.logIn(via, u.tenants[0])
	for _, name := range names {
		args := maps.Clone(stirred[name])
		if name != "stirred-dead" {
			args["x-dead-letter-exchange"], args["x-dead-letter-routing-key"] = "", "stirred-dead"
		}
		_, err := declarer.QueueDeclare(name, true, false, false, false, args)
		must(t, err)
	}
	for round := range 8 {
		ch, err := conn.Channel()
		must(t, err)
		commits := round%2 == 1
		if commits {
			must(t, ch.Tx())
		}
		for range 100 {
			switch name, act := names[random.IntN(len(names))], random.IntN(10); {
			case act < 5:
				headers := amqp.Table{"key": fmt.Sprint(random.IntN(4)), "x-deduplication-header": fmt.Sprint(u.stirs, "/", random.IntN(60))}
				must(t, ch.Publish("", name, false, false, amqp.Publishing{Headers: headers, Priority: uint8(random.IntN(4)), Body: []byte(name)}))
			case act < 9:
				u.takeAndSettle(ch, name, random.IntN(5))
			case commits:
				must(t, ch.TxCommit())
			}
		}
		must(t, ch.Close())
	}
	must(t, conn.Close())
}

// takeAndSettle ends a delivery in one of five ways. The last keeps it until the channel closes.
func (u *upgrading) takeAndSettle(ch *amqp.Channel, queue string, way int) {
	d, found, err := ch.Get(queue, false)
	switch must(u.t, err); {
	case !found:
	case way == 0:
		must(u.t, d.Ack(false))
	case way == 1:
		must(u.t, d.Nack(false, true))
	case way < 4:
		must(u.t, d.Reject(way == 2))
	}
}
