package interop

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/test/known"
)

func TestAMessageThatIsOlderThanItsQueuesTTLGetsNoneByAMove(t *testing.T) {
	t.Parallel()
	moveOldMessages(t, startLoneDrover(t))
}

func TestAnOldMessageGetsNoTTLByAMoveFromAnOlderSource(t *testing.T) {
	known.Bug(t, "move-from-an-older-source-gives-a-ttl", "the queue has 0 of 2 messages")
	moveOldMessages(t, startCountingDrover(t))
}

func moveOldMessages(t *testing.T, from side) {
	to := startLoneDrover(t)
	old := dial(t, from.urls[0])
	must(t, errorOf(old.QueueDeclare("q", true, false, false, false, nil)))
	old.send("", "q", "a", "b")
	from.api.do(t, "PUT /api/policies/%2F/ttl", `{"pattern": "^q$", "definition": {"message-ttl": 1}}`, nil)
	startMover(t, from, to).finish(t, 0)
	time.Sleep(time.Second)
	c := dial(t, to.urls[0])
	if wantReady(c, "q", 2); !t.Failed() {
		wantEqual(t, "its headers", len(c.expect("q", "a", "b").Headers), 0)
	}
}
