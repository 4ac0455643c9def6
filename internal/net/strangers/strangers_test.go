package strangers

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestAFloodEvictsOnlyItself(t *testing.T) {
	room := NewRoom(4)
	var evicted []string
	enter := func(addr string) *Ticket { return room.Enter(addr, func() { evicted = append(evicted, addr) }) }
	enter("192.0.2.1:1")
	enter("192.0.2.2:1").Leave()
	for port := range 5 {
		enter(fmt.Sprintf("[2001:db8::%d]:1", port+1))
	}
	enter("192.0.2.2:2")
	if want := []string{"[2001:db8::1]:1", "[2001:db8::2]:1", "[2001:db8::3]:1"}; !slices.Equal(evicted, want) {
		t.Fatalf("evicted %v, want %v", evicted, want)
	}
}

// Otherwise a flood leaves a goroutine waiting for every connection that it has ever made.
func TestAConnectionThatLosesItsPlaceStopsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places = 10
		room := NewRoom(places)
		var waiting atomic.Int64
		for range 10 * originBurst {
			ticket := room.Enter("192.0.2.1:1", func() {})
			waiting.Add(1)
			go func() {
				defer waiting.Add(-1)
				ticket.Pace(t.Context(), Plain)
			}()
		}
		if synctest.Wait(); waiting.Load() > places {
			t.Errorf("%d are waiting", waiting.Load())
		}
	})
}
