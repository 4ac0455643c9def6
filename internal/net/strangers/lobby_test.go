package strangers

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHandshakeIsSafeFromItsOwnOriginForASecond(t *testing.T) {
	for takes, wantPushedOut := range map[time.Duration]bool{time.Second - 1: false, time.Second + 1: true} {
		synctest.Test(t, func(t *testing.T) {
			const places = 2
			lobby := NewLobby(places, 100, HandshakeGrace)
			var crowd sync.WaitGroup
			var hangUps [places + 1]error
			for i := range hangUps {
				ctx, hangUp := context.WithCancel(t.Context())
				ticket := lobby.Enter("10.0.0.1:1", hangUp)
				crowd.Go(func() {
					hangUps[i] = lobby.Handshake(ctx, ticket, nil, func(func()) error {
						time.Sleep(takes)
						return ctx.Err()
					})
				})
				synctest.Wait()
			}
			crowd.Wait()
			if pushedOut := hangUps[0] != nil; pushedOut != wantPushedOut {
				t.Errorf("handshakes that take %v ended with %v", takes, hangUps)
			}
		})
	}
}
