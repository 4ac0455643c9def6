package thread

import (
	"runtime"
	"testing"
	"time"
)

func TestNoSignalIsLostAndAWaitDoesNotStopTheCollector(t *testing.T) {
	const rounds = 1000
	there, back, ended := NewSignal(), NewSignal(), make(chan struct{})
	passed := 0
	go func() {
		for range rounds {
			there.Wait()
			passed++
			back.Send()
		}
	}()
	go func() {
		defer close(ended)
		for i := range rounds {
			if i%100 == 0 {
				runtime.GC()
			}
			there.Send()
			if back.Wait(); passed != i+1 {
				t.Errorf("%d signals were sent and %d received", i+1, passed)
			}
		}
	}()
	select {
	case <-ended:
	case <-time.After(50 * time.Second):
		t.Fatal("a wait never ended")
	}
}
