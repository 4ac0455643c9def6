package interop

import (
	"testing"
)

// Each run ends at a full target, and tells the operator to run it again. No run may cost a waiting message its last attempt.
func TestRunsAgainstAFullTargetDoNotWearOutMessages(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		args         table
		vhost, limit string
	}{
		"bytes":                    {table{"x-delivery-limit": 1}, `{}`, `{"max-length-bytes": 3}`},
		"reject-publish":           {table{"x-delivery-limit": 0}, `{}`, `{"max-length": 3, "overflow": "reject-publish"}`},
		"reject-publish, by bytes": {table{"x-delivery-limit": 0}, `{}`, `{"max-length-bytes": 3, "overflow": "reject-publish"}`},
		"vhost's default":          {nil, `{"default_delivery_limit": 0}`, `{"max-length-bytes": 3}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := startLoneDrover(t), startLoneDrover(t)
			from.api.do(t, "PUT /api/vhosts/%2F", c.vhost, nil)
			to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": `+c.limit+`}`, nil)
			old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
			old.queue("q", c.args)
			moved.queue("q", c.args)
			moved.send("", "q", "1", "2", "3")
			old.send("", "q", "a", "b", "c")
			for range 2 {
				startMover(t, from, to).finish(t, 1)
				state, err := old.inspect("q")
				must(t, err)
				if state.Messages != 3 {
					t.Fatalf("the source has %d of 3 messages", state.Messages)
				}
			}
			moved.expect("q", "1", "2", "3")
			startMover(t, from, to).finish(t, 0)
			moved.expect("q", "a", "b", "c")
		})
	}
}

func TestALowDeliveryLimitDoesNotKeepMessagesFromATargetWithRoom(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	for _, c := range []client{old, moved} {
		c.queue("q", table{"x-delivery-limit": 1, "x-max-length-bytes": 1000})
		c.send("", "q", "m")
	}
	eventually(t, "the target's figures have the message", func() bool {
		var figures struct{ Messages int }
		return to.api.try(t, "GET /api/queues/%2F/q", "", &figures) == 200 && figures.Messages == 1
	})
	wantEqual(t, "messages at the target", startMover(t, from, to).finish(t, 0).of("q").AtTarget, 2)
}
