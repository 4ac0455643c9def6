package gateway

import (
	"testing"
	"time"
)

// ShortenWindowTimeout must precede the start of the test's node, and the test must not be parallel.
func ShortenWindowTimeout(t *testing.T, timeout time.Duration) {
	windowTimeout = timeout
	t.Cleanup(func() { windowTimeout = writeTimeout })
}

var QuirksOf = quirksOf
