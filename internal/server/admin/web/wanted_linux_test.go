package web

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
)

// The handler has yet to read the body, so the server itself does not watch the connection.
func TestARequestIsNotWantedOnceItsClientHasClosedTheConnection(t *testing.T) {
	const stored = "a hash"
	cluster := &meta.Cluster{Access: meta.ListedAccess{Users: []meta.User{{Name: "ann", PasswordHash: stored}}}.Access()}
	gate := Gate{Cluster: func() *meta.Cluster { return cluster }, Verifier: auth.NewVerifier(), Turns: NewTurns(4)}
	gate.Verifier.NotePassword("ann", stored, "pw")
	requests := make(chan *http.Request)
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewServer(gate.Require(auth.None, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		requests <- r
		<-t.Context().Done()
	})), 0, 2*strangersMax)
	server.Start()
	t.Cleanup(server.Close)

	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	sent := httptest.NewRequest("PUT", server.URL, strings.NewReader("{}"))
	sent.SetBasicAuth("ann", "pw")
	if err := sent.Write(conn); err != nil {
		t.Fatal(err)
	}
	ctx := (<-requests).Context()
	if err := Wanted(ctx); err != nil {
		t.Fatalf("while its client waits: %v", err)
	}
	_ = conn.Close()
	for deadline := time.Now().Add(20 * time.Second); Wanted(ctx) == nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it is still wanted")
		}
	}
}
