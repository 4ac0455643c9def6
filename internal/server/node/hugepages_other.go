//go:build !linux

package node

import "context"

// joinHugePages needs Linux.
func joinHugePages(context.Context) {}
