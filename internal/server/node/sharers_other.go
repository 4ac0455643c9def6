//go:build !linux

package node

import "runtime"

// countSharers cannot tell which other nodes run here. It assumes many, as on a developer's machine, which makes the default one cell.
func countSharers() int { return runtime.NumCPU() }
