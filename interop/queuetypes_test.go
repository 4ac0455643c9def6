package interop

// These features are part of TestFeaturesOutliveTheirLeader.

func activeConsumerYields(s *stage) func() {
	const name = "outranked"
	s.queue(name, table{"x-queue-type": "quorum", "x-single-active-consumer": true})
	standby := s.a.consume(name)
	s.b.send("", name, "1")
	held := receive(s.t, standby)
	main, err := s.b.Consume(name, name, false, false, false, false, table{"x-priority": 10})
	must(s.t, err)
	s.b.send("", name, "2")
	return func() {
		s.b.send("", name, "3")
		must(s.t, held.Nack(false, true))
		for _, body := range []string{"1", "2", "3"} {
			d := receive(s.t, main)
			wantEqual(s.t, "body", string(d.Body), body)
			must(s.t, d.Ack(false))
		}
		must(s.t, s.b.Cancel(name, false))
		s.b.send("", name, "4")
		wantEqual(s.t, "body", string(receive(s.t, standby).Body), "4")
	}
}

func retriesAreCounted(s *stage) func() {
	s.queue("retried", deadLetterTo("paused", table{"x-queue-type": "quorum"}))
	s.queue("paused", deadLetterTo("retried", table{"x-message-ttl": 1}))
	s.a.send("", "retried", "m")
	must(s.t, s.a.take("retried").Reject(false))
	second := s.a.take("retried")
	wantEqual[any](s.t, "x-delivery-count", second.Headers["x-delivery-count"], int64(1))
	return func() {
		must(s.t, second.Reject(false))
		for { // The old leader may not have lived to record that it passed the letter on.
			if count := s.a.take("retried").Headers["x-delivery-count"]; count != int64(1) || s.drained {
				wantEqual[any](s.t, "x-delivery-count", count, int64(2))
				return
			}
		}
	}
}

func vhostDefaults(s *stage) func() {
	api := apiOf(s.node(0))
	api.do(s.t, "PUT /api/vhosts/depot", `{"default_queue_type": "quorum", "default_delivery_limit": 1}`, nil)
	api.do(s.t, "PUT /api/users/porter", `{"password": "correct-horse"}`, nil)
	api.do(s.t, "PUT /api/permissions/depot/porter", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	api.do(s.t, "POST /api/vhosts/depot/deletion/protection", "", nil)
	c := awaitLogin(s.t, as(s.node(2).AMQPURL(), "porter", "correct-horse", "depot"))
	c.queue("parked", nil)
	c.queue("early", deadLetterTo("parked", table{}))
	c.send("", "early", "early")
	must(s.t, c.take("early").Reject(true))
	return func() {
		c.queue("late", deadLetterTo("parked", table{}))
		c.send("", "late", "late")
		must(s.t, c.take("late").Reject(true))
		for _, name := range []string{"early", "late"} {
			must(s.t, c.take(name).Reject(true))
			wantDeath(s.t, c.expect("parked", name), name, "delivery_limit")
		}
		wantEqual(s.t, "the answer to a deletion", apiOf(s.node(1)).try(s.t, "DELETE /api/vhosts/depot", "", nil), 412)
	}
}
