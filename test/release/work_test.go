package release_test

import (
	"errors"
	"fmt"

	amqp "github.com/rabbitmq/amqp091-go"
)

// This file writes and reads the part of a fixture that has keys, retries, remembered IDs and the results of transactions.

// keys is how many keys the messages of the queue "keyed" have, in turn.
const keys = 3

func (s site) writeWork() {
	t, ch := s.t, s.channel(admin, "/")

	// The first message pauses for longWait, and so keeps all of its key waiting.
	s.declareBound(ch, "keyed", amqp.Table{"x-group-header": "key", "x-delayed-retry-type": "all", "x-delayed-retry-min": longWait.Milliseconds()})
	s.writeSeries(ch, "amq.direct", "keyed", keys*perLine, func(i int, m *amqp.Publishing) { m.Headers["key"] = fmt.Sprint("key", i%keys) })
	check(t, s.get(ch, "keyed", 1).Reject(true))

	// Only the IDs of these are left.
	s.declareBound(ch, "once", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-by": "message-id", "x-message-deduplication-window": 14 * 24 * 3_600_000})
	s.writeSeries(ch, "amq.direct", "once", perLine, func(int, *amqp.Publishing) {})
	check(t, s.get(ch, "once", perLine).Ack(true))

	s.declareBound(ch, "jobs", nil)
	s.declareBound(ch, "results", nil)
	s.writeSeries(ch, "amq.direct", "jobs", 2*taken, func(int, *amqp.Publishing) {})
	conn, err := s.dial(admin, admin, "/")
	check(t, err)
	worker, err := conn.Channel()
	check(t, err)
	check(t, worker.Tx())
	for i := range taken {
		check(t, errors.Join(worker.Publish("amq.direct", "results", false, false, message("results", i)), s.get(worker, "jobs", 1).Ack(false), worker.TxCommit()))
	}
	check(t, conn.Close())

	for queue, ready := range map[string]int{"keyed": keys * perLine, "once": 0, "jobs": taken, "results": taken} {
		s.awaitCounts(queue, counts{Ready: ready})
	}
}

func (s site) readWork(longWaitIsOver bool) {
	t, ch := s.t, s.channel(admin, "/")
	s.expect(ch, "jobs", taken, func(i int) expected { return expected{series: "jobs", number: taken + i} })
	s.expect(ch, "results", taken, func(i int) expected { return expected{series: "results", number: i} })

	first := perLine
	if longWaitIsOver || s.isRestored { // A backup has no IDs.
		first = 0
	}
	s.writeSeries(ch, "amq.direct", "once", perLine+1, func(int, *amqp.Publishing) {})
	s.expect(ch, "once", perLine+1-first, func(i int) expected { return expected{series: "once", number: first + i} })

	arrived := map[int]int{}
	inOrderOfKey := func(_ int, d amqp.Delivery) expected {
		var key int
		_, err := fmt.Sscanf(fmt.Sprint(d.Headers["key"]), "key%d", &key)
		check(t, err)
		number := arrived[key]*keys + key
		arrived[key]++
		return expected{series: "keyed", number: number, redelivered: number == 0}
	}
	left := keys * perLine
	if !longWaitIsOver && !s.isRestored {
		s.expectEach(ch, "keyed", left-perLine, inOrderOfKey)
		if left = perLine; arrived[0] > 0 {
			t.Fatal("the pause has ended early")
		}
	}
	if !longWaitIsOver {
		s.operate("policy", "set", "now", "^keyed$", `{"delayed-retry-type": "disabled"}`)
	}
	s.expectEach(ch, "keyed", left, inOrderOfKey)
}
