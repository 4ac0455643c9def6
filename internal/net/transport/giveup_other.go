//go:build !linux

package transport

import "net"

// giveUpEarly is possible only on Linux.
func giveUpEarly(net.Conn) {}
