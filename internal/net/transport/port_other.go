//go:build !linux

package transport

import "syscall"

// choosePortLate is possible only on Linux.
func choosePortLate(_, _ string, _ syscall.RawConn) error { return nil }
