//go:build !linux

package socket

import "syscall"

func read(fd uintptr, p []byte) (int, syscall.Errno)  { return transfer(syscall.Read, fd, p) }
func write(fd uintptr, p []byte) (int, syscall.Errno) { return transfer(syscall.Write, fd, p) }

func transfer(call func(int, []byte) (int, error), fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, err := call(int(fd), p)
		if errno, _ := err.(syscall.Errno); errno != syscall.EINTR {
			return n, errno
		}
	}
}

func turnOffQuickAcks(int) {}

func progressOf(int) Progress { return Progress{} }

func hasHungUp(int) bool { return false }

func unreadBytes(int) int64 { return 0 }

func swapKeepAlive(int, int) (before int) { return 0 }

func limitUnsent(int, int) {}
