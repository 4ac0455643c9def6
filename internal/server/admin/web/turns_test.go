package web

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestUsersWhoNeverFinishARequestKeepNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(4)
		var running atomic.Int64
		for i := range 300 {
			go turns.run(t.Context(), fmt.Sprint("hostile", i%3), func() {
				running.Add(1)
				<-t.Context().Done()
			})
		}
		time.Sleep(time.Minute)
		if n := running.Load(); n > 3*2 {
			t.Errorf("three users run %d requests", n)
		}
		for range 3 {
			began := time.Now()
			turns.run(t.Context(), "bystander", func() {})
			if waited := time.Since(began); waited > sparePause {
				t.Errorf("a bystander waited %v", waited)
			}
		}
	})
}

func TestACrowdOfQuickRequestsUsesNoSpareTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(4)
		var running, served atomic.Int64
		for i := range 100 {
			go turns.run(t.Context(), fmt.Sprint(i), func() {
				if n := running.Add(1); n > 4 {
					t.Errorf("%d requests run", n)
				}
				time.Sleep(time.Millisecond)
				running.Add(-1)
				served.Add(1)
			})
		}
		if time.Sleep(time.Second); served.Load() != 100 {
			t.Errorf("%d were served", served.Load())
		}
	})
}
