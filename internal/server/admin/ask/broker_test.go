package ask

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

type inlineLoop struct{ loop.Loop }

func (inlineLoop) Post(f func()) { f() }

// For the code unavailable, the command line points to `drover recover --metadata`.
func TestASilentQueueIsNotBlamedOnTheMetadata(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Channel{ctx: t.Context(), loop: inlineLoop{}}
		err := c.Do(func(*broker.Channel, func(*amqp.Error)) {})
		if refusal := web.AsError(err); refusal.Code != web.CodeTryAgain {
			t.Errorf("%s: %v", refusal.Code, err)
		}
	})
}

// heldLoop keeps what is posted to it, and runs none of it.
type heldLoop struct {
	loop.Loop
	posts chan func()
}

func (l heldLoop) Post(f func()) { l.posts <- f }

func TestAHangUpClosesTheChannelUnderAllButAPublishAndADisposal(t *testing.T) {
	for name, scene := range map[string]struct {
		work   func(*Channel)
		closes bool
	}{
		"any operation": {func(c *Channel) { _ = c.Do(nil) }, true},
		"a get":         {func(c *Channel) { _, _ = c.Get("q") }, true},
		"a publish":     {func(c *Channel) { _, _ = c.Publish(nil) }, false},
		"a disposal":    {func(c *Channel) { c.DisposeOfAll("q", broker.Ack) }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &meta.Cluster{Access: meta.ListedAccess{Users: []meta.User{{Name: "ann", PasswordHash: "a hash"}}}.Access()}
			gate := web.Gate{Cluster: func() *meta.Cluster { return cluster }, Verifier: auth.NewVerifier(), Turns: web.NewTurns(4)}
			gate.Verifier.NotePassword("ann", "a hash", "pw")
			l := heldLoop{posts: make(chan func(), 2)}
			handler := gate.Require(auth.None, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				scene.work(&Channel{ctx: r.Context(), loop: l})
			}))
			client, hangUp := context.WithCancel(t.Context())
			r := httptest.NewRequestWithContext(client, "POST", "/", nil)
			r.SetBasicAuth("ann", "pw")
			go func() {
				<-l.posts // the operation
				hangUp()
			}()
			handler.ServeHTTP(httptest.NewRecorder(), r)
			if closed := len(l.posts) > 0; closed != scene.closes {
				t.Errorf("under %s the channel was closed: %v", name, closed)
			}
		})
	}
}
