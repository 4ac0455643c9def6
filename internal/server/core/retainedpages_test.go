package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/known"
)

func TestClientsThatDoNotReadGetOnlyTheRetainedMessagesThatFit(t *testing.T) {
	eachFleet(t, func(f fleet) {
		const limitBytes, stalled = 512 << 10, 30
		n, large := f.nodes[2], strings.Repeat("x", 100<<10)
		n.loop.Post(func() { n.Devices.Resize(limitBytes) })
		centre := f.connect(0, "centre")
		centre.retain("config/large", large)
		centre.retain("greeting", "hello")

		var trucks []gadget
		for i := range stalled {
			truck := f.connect(2, fmt.Sprint("truck-", i), clean)
			truck.SetStalled(true)
			trucks = append(trucks, truck.subscribe("config/#", 0))
		}
		f.RunFor(time.Second)
		served := 0
		for _, truck := range trucks {
			served += len(truck.Messages)
		}
		if served == 0 || served*len(large) > 2*limitBytes {
			f.Fatalf("%d clients that do not read were sent the message", served)
		}
		f.connect(2, "bystander", clean).subscribe("greeting", 1).expect("hello^")

		for _, truck := range trucks[:stalled/2] {
			truck.Drop()
		}
		for _, truck := range trucks[stalled/2:] {
			truck.SetStalled(false)
		}
		for _, truck := range trucks[stalled/2:] {
			truck.expect(large + "^~")
		}
	})
}

// besideStalledClients returns a publisher, and a client that has just subscribed to retained settings of some size.
func besideStalledClients(t *testing.T, settings string) (centre, sound gadget) {
	f := fleet{newRig(t, 1, 3)}
	f.takeClients(f.nodes...)
	n := f.nodes[2]
	n.loop.Post(func() { n.Devices.Resize(512 << 10) })
	centre = f.connect(0, "centre")
	centre.retain("firmware", strings.Repeat("x", 200<<10))
	centre.retain("settings", settings)
	for i := range 10 {
		stalled := f.connect(2, fmt.Sprint("stalled-", i), clean)
		stalled.SetStalled(true)
		stalled.subscribe("firmware", 0)
	}
	return centre, f.connect(2, "sound").subscribe("commands", 1).subscribe("settings", 1)
}

func TestClientsThatDoNotReadHoldUpNoOtherClientsMessages(t *testing.T) {
	settings := strings.Repeat("s", 5<<10)
	centre, sound := besideStalledClients(t, settings)
	centre.publish("commands", "unlock")
	centre.publish("settings", "later")
	sound.f.RunFor(2 * time.Second)
	if len(sound.Messages) > 1 && sound.Messages[0].Body == "unlock" { // Its topic has no retained message to wait for.
		sound.Messages[0], sound.Messages[1] = sound.Messages[1], sound.Messages[0]
	}
	sound.expectWithin(0, settings+"^", "unlock", "later")
}

func TestAClientThatWaitsForALargeRetainedMessageGetsItsOtherTopics(t *testing.T) {
	centre, sound := besideStalledClients(t, strings.Repeat("s", 100<<10))
	centre.publish("commands", "unlock")
	sound.expect("unlock")
	centre.publish("settings", "later")
	centre.publish("commands", "lock")
	sound.expect() // Neither may pass the one before it.
}

func TestClientsThatDoNotReadHoldUpNoOtherClientsLargeRetainedMessage(t *testing.T) {
	known.Bug(t, "stalled-devices-hold-up-a-sound-one", `the client got \[\]`)
	settings := strings.Repeat("s", 100<<10)
	_, sound := besideStalledClients(t, settings)
	sound.expect(settings + "^")
}
