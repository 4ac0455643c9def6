package meta

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/mqtt"
)

func TestAMoveOfRetainedMessagesUndoesNothingThatAClientDid(t *testing.T) {
	s := stateForDevices(version.Seventh)
	message := func(body string) []amqp.Message {
		return []amqp.Message{must(mqtt.NewMessage("status", 1, []byte(body)))}
	}
	bring := func(body string) Command { return BringRetained{Source: "old", VHost: "/", Messages: message(body)} }
	bringAfterTaking := func(taken, body string) Command {
		return BringRetained{Source: "old", VHost: "/", Messages: message(body), Taken: map[string]uint64{"status": BroughtSum(message(taken)[0])}}
	}
	publish := func(body string) Command { return PutRetained{VHost: "/", Messages: message(body)} }
	for i, step := range []struct {
		cmd  Command
		want string
	}{
		{bring("a"), "a"}, {bring("b"), "b"}, {bring("a"), "a"}, {bring(""), ""}, {bring("a"), "a"},
		{publish(""), ""}, {bring("a"), ""}, {bring("online"), "online"},
		// The device comes over, and its will follows at the source.
		{publish("online"), "online"}, {bring("offline"), "online"}, {bring(""), "online"},
		// The move is taken back, and tried again. The same then happens once more.
		{bringAfterTaking("online", "away"), "away"}, {publish("online"), "online"}, {bringAfterTaking("online", "offline"), "online"},
	} {
		s.run(step.cmd)
		s = must(Restore(s.Snapshot()))
		got := ""
		if m, exists := s.VHosts.vhosts["/"].retained.messages.Get([]byte("status")); exists {
			got = string(m.Body())
		}
		if got != step.want {
			t.Fatalf("step %d, a %T, has left %q and not %q", i, step.cmd, got, step.want)
		}
	}
}
