package interop

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// The retained messages take a fifth of each node's memory. Checkpoints, a new voter and a restart must not multiply that.
func TestLargeMetadataIsSavedSentAndReadBackWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const limitMiB, topics, payloadBytes = 512, 1600, 64 << 10
	h := startClusterWith(t, cluster.Config{Nodes: 3, MQTT: true, Env: []string{fmt.Sprintf("DROVER_MEMORY_LIMIT=%dMiB", limitMiB)}})
	checkPeaks := func(when string) {
		for _, n := range h.Nodes() {
			if peak := n.PeakBytes() >> 20; peak > limitMiB {
				t.Errorf("%s, %s has taken %d MiB of its %d", when, n.Name, peak, limitMiB)
			}
		}
	}
	gateway, _ := connectDevice(t, h.node(0), "gateway")
	payload := make([]byte, payloadBytes)
	for i := range topics {
		rand.Read(payload)
		awaitToken(t, gateway.Publish(fmt.Sprint("trucks/", i), 1, true, payload))
	}
	gateway.Disconnect(0)

	added, err := h.Add("another")
	must(t, err)
	isReady := func() bool { return added.API().Ready(t.Context()) == nil }
	eventually(t, "the new node is ready", isReady)
	h.drain(t, h.node(2))
	checkPeaks("after a voter's drain")

	voters := h.Where(func(n *cluster.Node) bool { return !h.gone[n.Name] })
	for _, n := range voters {
		n.Kill()
	}
	for _, n := range voters {
		must(t, n.Start())
	}
	eventually(t, "the new node is ready again", isReady)
	truck, events := connectDevice(t, added, "truck")
	awaitToken(t, truck.Subscribe(fmt.Sprint("trucks/", topics-1), 0, nil))
	wantEqual(t, "whether the last message is whole", receive(t, events) == string(payload), true)
	checkPeaks("after a restart")
}
