// Package invariant reports the states that only a bug of Drover's can bring about.
package invariant

import "fmt"

// Audits turns on the checks that are costly, or that concern only one client and so are not worth a node's life.
// With them a test fails at the step which has broken an invariant. They are off because a queue's audit visits every
// session, line and lane. The simulator and the tests of those packages turn them on, before they start anything.
// See journal/parts-of-queue-and-channel.md.
var Audits bool

// Broken panics. Its message should show the numbers.
func Broken(format string, args ...any) { panic("broken invariant: " + fmt.Sprintf(format, args...)) }
