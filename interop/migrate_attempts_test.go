package interop

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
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

// The mover cannot foresee these refusals. Under a limit of 0 the target's limit is lowered while it runs. An interrupt comes while it waits.
func TestAMessageOnItsLastAttemptIsKeptUntilTheTargetHasRoom(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{0, 3} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			from, to := startLoneDrover(t), startLoneDrover(t)
			old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
			limitBytes := func(n int) {
				to.api.do(t, "PUT /api/policies/%2F/small", fmt.Sprintf(`{"pattern": "^q$", "definition": {"max-length-bytes": %d}}`, n), nil)
			}
			old.queue("q", table{"x-delivery-limit": limit})
			moved.queue("q", table{"x-delivery-limit": limit})
			var m *mover
			if limit == 0 {
				limitBytes(100)
				old.send("", "q", "first")
				m = startMover(t, from, to, "--follow")
				eventually(t, "the mover runs", func() bool { _, ok, err := moved.Get("q", true); return err == nil && ok })
			}
			limitBytes(1)
			old.send("", "q", "worn")
			for range limit {
				eventually(t, "the message is given back", func() bool {
					d, ok, err := old.Get("q", false)
					return err == nil && ok && d.Nack(false, true) == nil
				})
			}
			if m == nil {
				m = startMover(t, from, to, "--follow")
			}
			eventually(t, "the mover has the message", func() bool {
				state, err := old.inspect("q")
				return err == nil && state.Messages == 0 && state.Consumers == 1
			})
			time.Sleep(8 * time.Second) // beyond its patience with a refusal
			must(t, m.Process.Signal(os.Interrupt))
			time.Sleep(3 * time.Second)
			limitBytes(100)
			moved.expect("q", "worn")
			if m.finish(t, 0); !strings.Contains(m.log.String(), "last delivery attempt") {
				t.Errorf("the mover has not said why it waits:\n%s", &m.log)
			}
		})
	}
}

// wornBehindFresh makes a queue whose last messages are on their last attempt. They are in the mover's first window, but not in its first batch.
func wornBehindFresh(t *testing.T, url string, priority uint8) (messages int) {
	const fresh, worn, limit = 200, 20, 3
	c := dial(t, url)
	c.queue("q", table{"x-queue-type": "quorum", "x-delivery-limit": limit})
	for range fresh + worn {
		must(t, c.Publish("", "q", false, false, amqp.Publishing{Body: []byte("body"), Priority: priority}))
	}
	get := func(count int) (last amqp.Delivery) {
		eventually(t, "the messages are ready", func() bool {
			state, err := c.inspect("q")
			return err == nil && state.Messages >= count
		})
		for range count {
			d, _, err := c.Get("q", false)
			must(t, err)
			last = d
		}
		return last
	}
	lastFresh := get(fresh)
	for range limit {
		last := get(worn)
		for i := range uint64(worn) {
			must(t, c.Reject(last.DeliveryTag-i, true))
		}
	}
	must(t, lastFresh.Nack(true, true))
	eventually(t, "all have gone back", func() bool {
		state, err := c.inspect("q")
		return err == nil && state.Messages == fresh+worn
	})
	return fresh + worn
}

func TestALastAttemptBehindARefusedBatchIsKept(t *testing.T) {
	t.Parallel()
	for name, deletes := range map[string]bool{"the target is full": false, "its queue is deleted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := startLoneDrover(t), startLoneDrover(t)
			old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
			messages := wornBehindFresh(t, from.urls[0], 0)
			to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": {"max-length-bytes": 1}}`, nil)
			m := startMover(t, from, to)
			eventually(t, "the mover has the messages", func() bool {
				state, err := old.inspect("q")
				return err == nil && state.Messages == 0 && state.Consumers == 1
			})
			if deletes {
				must(t, errorOf(moved.QueueDelete("q", false, false, false)))
			}
			time.Sleep(8 * time.Second) // beyond its patience with a refusal
			to.api.do(t, "DELETE /api/policies/%2F/small", "", nil)
			moved.queue("q", table{"x-queue-type": "quorum", "x-delivery-limit": 3})
			wantEqual(t, "messages at the target", m.finish(t, 0).of("q").AtTarget, messages)
		})
	}
}
