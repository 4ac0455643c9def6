//go:build !previous

package version

const newest = Third
