package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"

	"github.com/drover-mq/drover/internal/base/version"
)

// Call sends one request to the Answer function of the transport at addr, on a
// connection of its own, and returns the reply.
func Call(ctx context.Context, addr string, secret, request []byte) ([]byte, error) {
	keys, err := newKeyring(Secrets{Own: secret})
	if err != nil {
		return nil, err
	}
	c, err := dial(ctx, new(net.Dialer), keys, addr, hello{why: forCall, versions: version.Supported})
	if err != nil {
		return nil, fmt.Errorf("calling %s: %w", addr, err)
	}
	defer c.socket.Close()
	defer context.AfterFunc(ctx, func() { c.socket.Close() })()
	var reply []byte
	if err = writeOne(c, request); err == nil {
		reply, err = readOne(c)
	}
	if err != nil {
		return nil, fmt.Errorf("no answer from %s: %w", addr, cmp.Or(ctx.Err(), err))
	}
	return reply, nil
}

func (t *Transport) answer(ctx context.Context, c *tls.Conn) {
	request, err := readOne(c)
	if err != nil || t.opts.Answer == nil {
		return
	}
	// Answer may be waiting for whoever calls Close, so Close does not wait for it.
	reply := make(chan []byte, 1)
	go func() { reply <- t.opts.Answer(request) }()
	select {
	case frame := <-reply:
		_ = writeOne(c, frame) // It is the caller who needs to know, and it will.
	case <-ctx.Done():
	}
}

func writeOne(w io.Writer, frame []byte) error {
	b := newBatch(len(frame))
	defer b.release()
	b.add(frame, nil)
	_, err := w.Write(b.bytes)
	return err
}

func readOne(r io.Reader) ([]byte, error) {
	frames, _, err := (&frameReader{r: r}).next()
	if err != nil {
		return nil, err
	}
	return frames[0], nil
}
