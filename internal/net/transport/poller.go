package transport

import "github.com/drover-mq/drover/internal/net/socket"

// Poller returns what reads the links, until Close. The same thread should bring the loop its other events.
func (t *Transport) Poller() *socket.Poller { return t.poller }
