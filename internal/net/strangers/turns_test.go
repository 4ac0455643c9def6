package strangers

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
)

// taker returns a connection that is in its handshake, its client's end, and a function that ends the handshake.
func taker(t *testing.T, turns *turns, line int, began chan<- *turnTaker) (*turnTaker, net.Conn, func()) {
	server, client := net.Pipe()
	c := &turnTaker{Conn: server, line: turns.lines[line], processors: turns.processors, closed: make(chan struct{})}
	handshake, end := context.WithCancel(t.Context())
	go func() {
		if c.begin(handshake) == nil {
			began <- c
		}
	}()
	synctest.Wait()
	return c, client, end
}

func TestAHandshakeWaitsBehindOnlyOneOfACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, began := newTurns(1), make(chan *turnTaker, 101)
		_, _, endFirst := taker(t, turns, 0, began)
		for range 99 {
			c, _, _ := taker(t, turns, 0, began)
			defer c.Close()
		}
		bystander, _, _ := taker(t, turns, 1, began)
		if len(began) != 1 {
			t.Fatalf("%d handshakes run on one processor", len(began))
		}
		<-began
		if endFirst(); <-began != bystander {
			t.Error("the crowd went first")
		}
	})
}

func TestAHandshakeHasNoTurnWhileItWaitsForItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, began, read := newTurns(1), make(chan *turnTaker, 2), make(chan error, 1)
		slow, client, _ := taker(t, turns, 0, began)
		<-began
		go func() {
			_, err := slow.Read(make([]byte, 1))
			read <- err
		}()
		_, _, endOther := taker(t, turns, 0, began)
		<-began

		if _, err := client.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		if synctest.Wait(); len(read) > 0 {
			t.Fatal("it went on during another's turn")
		}
		endOther()
		if err := <-read; err != nil {
			t.Error(err)
		}
	})
}
