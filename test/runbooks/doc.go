// Package runbooks plays the pages of docs/runbooks on real processes, while clients publish and
// consume, and then checks every message.
//
// A test names each command by the very text that its page has, and a shell runs that text once the
// page's placeholders are filled in. The test fails if the page lacks the command, and also if the
// page has a command that was never run. So neither can change without the other.
package runbooks
