package web

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestHangingUpDoesNotEscapeTheBoundOnRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stored = "a hash"
		cluster := &meta.Cluster{Access: meta.ListedAccess{Users: []meta.User{{Name: "ann", PasswordHash: stored}}}.Access()}
		gate := Gate{Cluster: func() *meta.Cluster { return cluster }, Verifier: auth.NewVerifier(), Turns: NewTurns(4)}
		gate.Verifier.NotePassword("ann", stored, "pw")

		var started, unwanted atomic.Int64
		workEnds := make(chan struct{})
		handler := gate.Require(auth.None, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			started.Add(1)
			select {
			case <-workEnds:
			case <-r.Context().Done():
			}
			if Wanted(r.Context()) != nil {
				unwanted.Add(1)
			}
		}))
		for range 20 {
			ctx, hangUp := context.WithCancel(t.Context())
			r := httptest.NewRequestWithContext(ctx, "POST", "/", nil)
			r.SetBasicAuth("ann", "pw")
			go handler.ServeHTTP(httptest.NewRecorder(), r)
			time.Sleep(time.Second)
			hangUp()
		}
		synctest.Wait()
		close(workEnds)
		synctest.Wait()
		if started.Load() != 2 || unwanted.Load() != 2 {
			t.Errorf("%d requests began their work, where a user has two turns; %d were told to begin no more", started.Load(), unwanted.Load())
		}
	})
}
