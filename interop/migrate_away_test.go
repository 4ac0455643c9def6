package interop

import "testing"

func TestTheMoverMovesANonDurableQueueWhoseNodeIsStopped(t *testing.T) {
	t.Parallel()
	h, lone := startCluster(t, 3), startLoneDrover(t)
	three := side{api: apiOf(h.node(0)), urls: []string{h.node(0).AMQPURL()}, drover: true}
	for _, url := range []string{lone.urls[0], h.node(1).AMQPURL()} {
		must(t, errorOf(dial(t, url).QueueDeclare("q", false, false, false, false, nil)))
	}
	dial(t, three.urls[0]).send("", "q", "moved")
	h.kill(h.node(1))

	startMover(t, three, lone).finish(t, 0)
	dial(t, lone.urls[0]).expect("q", "moved")
}
