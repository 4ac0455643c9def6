//go:build !linux

package node

func deviceOf(string) uint64 { return 0 }
