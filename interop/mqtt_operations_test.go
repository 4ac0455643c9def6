package interop

import (
	"net/url"
	"strings"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// connectDevice resumes or begins a persistent session. Its messages, and then the end of its connection, come as text.
func connectDevice(t *testing.T, n *cluster.Node, id string) (paho.Client, <-chan string) {
	u, err := url.Parse(n.MQTTURL())
	must(t, err)
	events := make(chan string, 10)
	client := paho.NewClient(paho.NewClientOptions().AddBroker(u.String()).SetClientID(id).SetCleanSession(false).SetAutoReconnect(false).
		SetDefaultPublishHandler(func(_ paho.Client, m paho.Message) { events <- string(m.Payload()) }).
		SetConnectionLostHandler(func(paho.Client, error) { events <- "closed" }))
	awaitToken(t, client.Connect())
	t.Cleanup(func() { client.Disconnect(0) })
	return client, events
}

func awaitToken(t *testing.T, token paho.Token) {
	if t.Helper(); !token.WaitTimeout(patience) {
		t.Fatal("the node does not answer")
	}
	must(t, token.Error())
}

func expectEvent(t *testing.T, events <-chan string, want string) {
	t.Helper()
	select {
	case got := <-events:
		if got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	case <-time.After(patience):
		t.Fatalf("%q has not come", want)
	}
}

func TestADeviceIsListedLeavesADrainedNodeAndOutlastsItsClusterInABackup(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 4, MQTT: true})
	truck, events := connectDevice(t, h.node(0), "truck-7")
	awaitToken(t, truck.Subscribe("cmd", 1, nil))
	if list := h.command(t, "connection", "list"); !strings.Contains(list, "truck-7") {
		t.Errorf("the list of connections is:\n%s", list)
	}
	h.drain(t, h.node(0))
	expectEvent(t, events, "closed")

	centre, _ := connectDevice(t, h.node(0), "centre")
	awaitToken(t, centre.Publish("cmd", 1, false, "unlock"))
	awaitToken(t, centre.Publish("config", 1, true, "every minute"))
	place := t.TempDir()
	h.command(t, "backup", place)

	other := startClusterWith(t, cluster.Config{Nodes: 1, MQTT: true})
	other.command(t, "restore", place)
	truck, events = connectDevice(t, other.node(0), "truck-7")
	expectEvent(t, events, "unlock")
	awaitToken(t, truck.Subscribe("config", 1, nil))
	expectEvent(t, events, "every minute")
	awaitToken(t, truck.Publish("cmd", 1, false, "still subscribed"))
	expectEvent(t, events, "still subscribed")
}
