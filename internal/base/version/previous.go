//go:build previous

// The tag `previous` gives the upgrade test an older release without a second tree. It is off because the build lacks the newest
// features. Turn it on only for that test. It is no optimisation, and no gain was measured. See journal/upgrades.md.

package version

// newest makes a build for the upgrade test, which knows one version less than this tree does.
const newest = Third - 1
