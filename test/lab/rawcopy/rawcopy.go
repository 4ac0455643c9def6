// Package rawcopy times plain TCP copies into synced files. That is the least that a
// move of the same bytes between the same machines could take.
//
// A sender makes up its bytes in memory, so the figure errs on the fast side.
package rawcopy

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const bufferBytes = 1 << 20

// Copy is one stream.
type Copy struct {
	To    string // a receiver's address
	Bytes int64
}

// Receive writes each connection's bytes to a file in dir, syncs it, and answers with
// one byte. It deletes the files when it returns, which is when the listener is closed.
func Receive(l net.Listener, dir string) error {
	scratch, err := os.MkdirTemp(dir, "raw-")
	if err != nil {
		return err
	}
	var receivers sync.WaitGroup
	for {
		conn, err := l.Accept()
		if err != nil {
			receivers.Wait()
			return os.RemoveAll(scratch)
		}
		receivers.Go(func() {
			defer conn.Close()
			if store(conn, scratch) == nil { // Else the sender gets no answer, and says so.
				_, _ = conn.Write([]byte{0})
			}
		})
	}
}

func store(from io.Reader, dir string) error {
	f, err := os.CreateTemp(dir, "")
	if err != nil {
		return err
	}
	_, err = io.Copy(f, from)
	return errors.Join(err, f.Sync(), f.Close())
}

// Send makes all the copies at once, and returns how long they took to be synced.
func Send(ctx context.Context, copies []Copy) (time.Duration, error) {
	noise := make([]byte, bufferBytes)
	rand.Read(noise)
	began := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range copies {
		group.Go(func() error { return c.send(ctx, noise) })
	}
	err := group.Wait()
	return time.Since(began), err
}

func (c Copy) send(ctx context.Context, noise []byte) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", c.To)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for left := c.Bytes; left > 0; left -= bufferBytes {
		if _, err := conn.Write(noise[:min(left, bufferBytes)]); err != nil {
			return err
		}
	}
	if err := conn.(*net.TCPConn).CloseWrite(); err != nil {
		return err
	}
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("%s did not store a copy: %w", c.To, err)
	}
	return nil
}

// Local makes copies of some sizes over loopback, into dir.
func Local(ctx context.Context, dir string, sizes []int64) (time.Duration, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	received := make(chan error)
	go func() { received <- Receive(l, dir) }()
	var copies []Copy
	for _, bytes := range sizes {
		copies = append(copies, Copy{l.Addr().String(), bytes})
	}
	took, err := Send(ctx, copies)
	return took, errors.Join(err, l.Close(), <-received)
}
