package interop

import "testing"

func TestAnImportSavesTheAutoDeleteQueueOfADeadConsumer(t *testing.T) {
	h := startCluster(t, 3)
	near, away := h.node(0), h.node(2)
	c := dial(t, near.AMQPURL())
	for _, name := range []string{"jobs", "unnamed"} {
		_, err := c.QueueDeclare(name, false, true, false, false, nil)
		must(t, err)
		dial(t, away.AMQPURL()).consume(name)
	}
	away.Kill()
	eventually(t, "the consumer is fenced", func() bool {
		state, err := c.inspect("jobs")
		return err == nil && state.Consumers == 0
	})
	apiOf(near).do(t, "POST /api/definitions/%2F", `{"queues": [{"name": "jobs", "durable": false, "auto_delete": true}]}`, nil)
	c.send("", "jobs", "job")

	must(t, away.Start())
	eventually(t, "the node is back", func() bool { return away.API().Ready(t.Context()) == nil })
	c.awaitGone("unnamed")
	c.expect("jobs", "job")
}
