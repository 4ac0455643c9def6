//go:build pebble

package disk

// Path returns the directory of a tree that OS made. Pebble opens its own files.
func Path(fs FS) string { return string(fs.(osFS)) }
