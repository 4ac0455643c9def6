package interop

import (
	"strings"
	"testing"
)

func TestTheMoverDoesNotDeleteANonDurableQueueWhoseNodeIsStopped(t *testing.T) {
	t.Parallel()
	h, lone := startCluster(t, 3), startLoneDrover(t)
	three := side{api: apiOf(h.node(0)), urls: []string{h.node(0).AMQPURL()}, drover: true}
	for _, url := range []string{lone.urls[0], h.node(1).AMQPURL()} {
		must(t, errorOf(dial(t, url).QueueDeclare("q", false, false, false, false, nil)))
	}
	dial(t, three.urls[0]).send("", "q", "moved")
	h.kill(h.node(1))
	eventually(t, "the queue is down", func() bool {
		var q struct{ State string }
		return three.api.try(t, "GET /api/queues/%2F/q", "", &q) == 200 && q.State == "down"
	})

	for _, way := range [][2]side{{lone, three}, {three, lone}} {
		m := startMover(t, way[0], way[1])
		a := m.finish(t, 1)
		wantEqual(t, "the queue, after a run", three.api.try(t, "GET /api/queues/%2F/q", "", nil), 200)
		wantEqual(t, "the reason is given", strings.Contains(a.of("q").Error, "is down"), true)
	}
}
