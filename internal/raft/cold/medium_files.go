//go:build !pebble

package cold

func newMedium(f *files) medium { return f }
