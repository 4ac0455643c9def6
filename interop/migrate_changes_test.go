package interop

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func (m *mover) awaitWords(t *testing.T, words string) {
	t.Helper()
	eventually(t, "the mover says "+words, func() bool { return strings.Contains(m.log.String(), words) })
}

func TestNewDefinitionsAreReportedAndWaitForTheNextRun(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("work", nil)
	old.send("", "work", "first")
	m := startMover(t, from, to, "--follow")
	awaitOneMessage(t, to, "work")
	from.api.do(t, "PUT /api/policies/%2F/back", `{"pattern": "^retry$", "definition": {"dead-letter-exchange": "", "dead-letter-routing-key": "work"}}`, nil)
	old.queue("retry", table{"x-message-ttl": 1})
	m.awaitWords(t, `queue "retry" in vhost "/" is new`)
	must(t, m.Process.Signal(os.Interrupt))
	wantEqual(t, "the changes", len(m.finish(t, 3).Changes), 2)
	wantEqual(t, "the queue at the target", to.api.try(t, "GET /api/queues/%2F/retry", "", nil), 404)

	startMover(t, from, to).finish(t, 0)
	moved := dial(t, to.urls[0])
	moved.send("", "retry", "again")
	moved.expect("work", "first", "again")
}

func TestNothingMovesUnderATTLThatTheSourceHasDropped(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	from.api.do(t, "PUT /api/policies/%2F/ttl", `{"pattern": "^kept$", "definition": {"message-ttl": 1000}}`, nil)
	old.queue("kept", nil)
	old.queue("other", nil)
	old.send("", "other", "first")
	m := startMover(t, from, to, "--follow")
	awaitOneMessage(t, to, "other")
	from.api.do(t, "DELETE /api/policies/%2F/ttl", "", nil)
	old.send("", "kept", "precious")
	old.send("", "other", "second")
	dial(t, to.urls[0]).expect("other", "first", "second")
	m.awaitWords(t, "1 FAILED")
	must(t, m.Process.Signal(os.Interrupt))
	wantEqual(t, "the policy is named", strings.Contains(m.finish(t, 1).of("kept").Error, "'ttl'"), true)
	old.expect("kept", "precious")
}

func TestAQueueFailsOnceTheSourceHasDeclaredItWithoutItsTTL(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	from.api.do(t, "PUT /api/queues/%2F/kept", `{"durable": true, "arguments": {"x-message-ttl": 1000}}`, nil)
	old.queue("other", nil)
	old.send("", "other", "first")
	m := startMover(t, from, to, "--follow")
	awaitOneMessage(t, to, "other")
	from.api.do(t, "DELETE /api/queues/%2F/kept", "", nil)
	old.queue("kept", nil)
	m.awaitWords(t, "has changed")
	old.send("", "kept", "precious")
	m.awaitWords(t, "1 FAILED")
	must(t, m.Process.Signal(os.Interrupt))
	m.finish(t, 1)
	old.expect("kept", "precious")
}

func TestSubscribersComeAndGoDuringAMove(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("work", nil)
	old.queue("session-1", nil)
	old.send("", "work", "first")
	m := startMover(t, from, to, "--follow", "--skip", "^/session-")
	awaitOneMessage(t, to, "work")
	from.api.do(t, "DELETE /api/queues/%2F/session-1", "", nil)
	old.queue("session-2", nil)
	must(t, errorOf(old.QueueDeclare("listener", false, true, false, false, nil)))
	for _, name := range []string{"session-2", "listener"} {
		must(t, old.QueueBind(name, "", "amq.fanout", false, nil))
	}
	must(t, m.Process.Signal(os.Interrupt))
	wantEqual(t, "the copy that is left is named", strings.Contains(fmt.Sprint(m.finish(t, 0).Notes), "/session-1"), true)
	wantEqual(t, "the later queue at the target", to.api.try(t, "GET /api/queues/%2F/session-2", "", nil), 404)
}
