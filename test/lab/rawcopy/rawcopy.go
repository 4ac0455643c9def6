// Package rawcopy times TCP copies into synced files, to compare a move with.
//
// A plain copy makes up its bytes in memory, and neither encrypts nor checks them. A checked copy does all three (checked.go),
// and so is the least that a move of the same bytes between the same machines could take.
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

// The first byte of a connection says which kind of copy follows.
const (
	plain byte = iota
	checked
)

// Copy is some bytes for one receiver.
type Copy struct {
	To    string // its address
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

func store(from net.Conn, dir string) error {
	var kind [1]byte
	if _, err := io.ReadFull(from, kind[:]); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, "")
	if err != nil {
		return err
	}
	if kind[0] == checked {
		err = receiveChecked(from, f)
	} else {
		_, err = io.Copy(f, from)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// Send makes plain copies, all at once, and returns how long they took to be synced.
func Send(ctx context.Context, copies []Copy) (time.Duration, error) {
	noise := make([]byte, bufferBytes)
	rand.Read(noise)
	var streams []stream
	for _, c := range copies {
		streams = append(streams, stream{c.To, plain, func(to net.Conn) (err error) {
			for left := c.Bytes; left > 0 && err == nil; left -= bufferBytes {
				_, err = to.Write(noise[:min(left, bufferBytes)])
			}
			return err
		}})
	}
	return sendAll(ctx, streams)
}

// stream is one connection.
type stream struct {
	to    string
	kind  byte
	write func(net.Conn) error
}

func sendAll(ctx context.Context, streams []stream) (time.Duration, error) {
	began := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range streams {
		group.Go(func() error { return s.send(ctx) })
	}
	err := group.Wait()
	return time.Since(began), err
}

func (s stream) send(ctx context.Context) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", s.to)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := conn.Write([]byte{s.kind}); err != nil {
		return err
	}
	if err := s.write(conn); err != nil {
		return err
	}
	if err := conn.(*net.TCPConn).CloseWrite(); err != nil {
		return err
	}
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("%s did not store a copy: %w", s.to, err)
	}
	return nil
}

// Local makes copies of some sizes over loopback, into dir: first plain ones, and then checked ones.
func Local(ctx context.Context, dir string, sizes []int64) (plainTook, checkedTook time.Duration, err error) {
	if plainTook, err = local(dir, sizes, func(copies []Copy) (time.Duration, error) { return Send(ctx, copies) }); err != nil {
		return 0, 0, err
	}
	checkedTook, err = local(dir, sizes, func(copies []Copy) (time.Duration, error) { return SendChecked(ctx, dir, copies) })
	return plainTook, checkedTook, err
}

func local(dir string, sizes []int64, send func([]Copy) (time.Duration, error)) (time.Duration, error) {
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
	took, err := send(copies)
	return took, errors.Join(err, l.Close(), <-received)
}
