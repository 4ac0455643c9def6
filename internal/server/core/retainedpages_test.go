package core

import (
	"fmt"
	"strings"
	"testing"
	"time"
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
