//go:build previous

package version

// newest makes a build for the upgrade test, which knows one version less than this tree does.
const newest = Ordering - 1
