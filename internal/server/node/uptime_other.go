//go:build !linux

package node

import "time"

func machineClock() (boot uint64, sinceBoot func() time.Duration) { return processClock() }
