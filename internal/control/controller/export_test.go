package controller

import "github.com/drover-mq/drover/internal/base/ident"

// Receive is the controller's handler of messages.
func (c *Controller) Receive(from ident.Node, msg []byte) { c.receive(from, msg) }
