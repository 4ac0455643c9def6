package interop

import (
	"testing"
	"time"
)

func TestAMessageThatIsOlderThanItsQueuesTTLGetsNoneByAMove(t *testing.T) {
	t.Parallel()
	from, to := withOldMessages(t, startLoneDrover(t)), startLoneDrover(t)
	startMover(t, from, to).finish(t, 0)
	time.Sleep(time.Second)
	c := dial(t, to.urls[0])
	if wantReady(c, "q", 2); !t.Failed() {
		wantEqual(t, "its headers", len(c.expect("q", "a", "b").Headers), 0)
	}
}

func expectQuarantined(t *testing.T, at side, bodies ...string) {
	t.Helper()
	c := dial(t, at.urls[0])
	eventually(t, "they are in quarantine", func() bool { q, _ := c.inspect("amq.quarantine"); return q.Messages == len(bodies) })
	c.expect("amq.quarantine", bodies...)
}

func TestAnOldMessageFromASourceThatDoesNotShowItsAgeIsKeptInQuarantine(t *testing.T) {
	t.Parallel()
	from, to := withOldMessages(t, startCountingDrover(t)), startLoneDrover(t)
	startMover(t, from, to).finish(t, 0)
	expectQuarantined(t, to, "a", "b")
}

func TestNoMessageIsRefusedForATTLAtTheCostOfAnAttempt(t *testing.T) {
	t.Parallel()
	from, to := startCountingDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.bound("dead", "amq.direct", "other", nil)
	old.queue("q", table{"x-delivery-limit": 0})
	old.send("", "q", "a", "b")
	from.api.do(t, "PUT /api/policies/%2F/ttl", `{"pattern": "^q$", "definition": {"message-ttl": 86400000, "dead-letter-exchange": "amq.direct", "dead-letter-routing-key": "other"}}`, nil)
	startMover(t, from, to, "--allow-last-attempts").finish(t, 0)
	dial(t, to.urls[0]).expect("q", "a", "b")
}

func TestATTLOfTheTargetsOwnDropsNoMessageWhoseKeyHasNoRoute(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.bound("q", "amq.topic", "#", nil)
	old.send("amq.topic", "other", "routed")
	old.send("amq.topic", "unbound", "stray")
	dial(t, to.urls[0]).bound("dead", "amq.direct", "other", nil)
	to.api.do(t, "PUT /api/policies/%2F/ttl", `{"pattern": "^q$", "definition": {"message-ttl": 1, "dead-letter-exchange": "amq.direct"}}`, nil)
	startMover(t, from, to).finish(t, 0).wantNote(t, "gain a TTL", "/q")
	dial(t, to.urls[0]).expect("dead", "routed")
	expectQuarantined(t, to, "stray")
}

func TestAMessageStillExpiresIfItIsMovedAfterItsQueuesTTLWasLowered(t *testing.T) {
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	must(t, errorOf(old.QueueDeclare("q", true, false, false, false, table{"x-message-ttl": 30_000})))
	old.send("", "q", "m")
	from.api.do(t, "PUT /api/policies/%2F/ttl", `{"pattern": "^q$", "definition": {"message-ttl": 1}}`, nil)
	startMover(t, from, to).finish(t, 0)
	wantReady(dial(t, to.urls[0]), "q", 1)
	time.Sleep(31 * time.Second)
	wantReady(dial(t, to.urls[0]), "q", 0)
}

func withOldMessages(t *testing.T, s side) side {
	old := dial(t, s.urls[0])
	must(t, errorOf(old.QueueDeclare("q", true, false, false, false, nil)))
	old.send("", "q", "a", "b")
	s.api.do(t, "PUT /api/policies/%2F/ttl", `{"pattern": "^q$", "definition": {"message-ttl": 1}}`, nil)
	return s
}
