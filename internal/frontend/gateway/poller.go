package gateway

import "github.com/drover-mq/drover/internal/net/socket"

// joinPoller hands a connection without TLS to the server's poller, if it has one. A device stays out: its reader would need a second stack.
func (c *conn) joinPoller() error {
	if sock, plain := c.sock.(*socket.Conn); plain && c.server.opts.Poller != nil && c.device == nil {
		return c.server.opts.Poller.Adopt(sock)
	}
	return nil
}

// readAll runs the connection's reader to its end.
func (c *conn) readAll(in *input) (err error) {
	r := newReader(c, in)
	sock, plain := c.sock.(*socket.Conn)
	if !plain || c.device != nil {
		return r.run()
	}
	sock.Serve(func() { err = r.run() })
	return err
}

// leavePoller must come before the reader waits for anything but its socket. Otherwise all the poller's connections would wait too.
func (c *conn) leavePoller() {
	if sock, plain := c.sock.(*socket.Conn); plain {
		sock.Unshare()
	}
}
