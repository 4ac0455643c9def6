package interop

import (
	"strings"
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

func TestAnOldMessageGetsNoTTLByAMoveFromAnOlderSource(t *testing.T) {
	t.Parallel()
	from := withOldMessages(t, startCountingDrover(t))
	refused := startMover(t, from, startLoneDrover(t)).finish(t, 1).of("q")
	wantEqual(t, "the way out is named", strings.Contains(refused.Error, "--allow-new-ttl"), true)
	wantReady(dial(t, from.urls[0]), "q", 2)
}

// A message on its last attempt cannot be given back, so the refusal must come before it is taken.
func TestNoMessageIsRefusedForATTLAtTheCostOfAnAttempt(t *testing.T) {
	t.Parallel()
	from, to := startCountingDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.bound("dead", "amq.direct", "other", nil)
	old.queue("q", table{"x-delivery-limit": 0})
	old.send("", "q", "a", "b")
	from.api.do(t, "PUT /api/policies/%2F/ttl", `{"pattern": "^q$", "definition": {"message-ttl": 86400000, "dead-letter-exchange": "amq.direct"}}`, nil)
	startMover(t, from, to, "--allow-last-attempts", "--dry-run").finish(t, 3).of("q").wantError(t, "--allow-new-ttl")
	startMover(t, from, to, "--allow-last-attempts").finish(t, 1).of("q").wantError(t, "--allow-new-ttl")
	wantReady(old, "q", 2)
	startMover(t, from, to, "--allow-last-attempts", "--allow-new-ttl").finish(t, 0)
	dial(t, to.urls[0]).expect("q", "a", "b")
}

func TestATTLOfTheTargetsOwnNeedsARouteForEveryKey(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("q", nil)
	old.send("", "q", "m")
	dial(t, to.urls[0]).bound("dead", "amq.direct", "other", nil)
	const policy = `{"pattern": "^q$", "definition": {"message-ttl": 1, "dead-letter-exchange": "amq.direct"`
	to.api.do(t, "PUT /api/policies/%2F/ttl", policy+`}}`, nil)
	startMover(t, from, to).finish(t, 1).of("q").wantError(t, "a TTL of 1 ms")
	wantReady(old, "q", 1)
	to.api.do(t, "PUT /api/policies/%2F/ttl", policy+`, "dead-letter-routing-key": "other"}}`, nil)
	startMover(t, from, to).finish(t, 0)
	dial(t, to.urls[0]).expect("dead", "m")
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
