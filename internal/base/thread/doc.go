// Package thread lets a goroutine wait in the kernel without the help of Go's scheduler.
//
// To start a goroutine on an idle node, the runtime wakes one thread to run it and another to look for
// more work. A system call that blocks also has the runtime's monitor poll every 20 µs, until it takes the
// caller's processor away. For a log that syncs a thousand times a second, those cost as much as
// the syncs do. See journal/one-thread.md.
package thread
