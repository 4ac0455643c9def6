// Package version numbers the rules by which a cluster sends, stores and decides.
//
// A binary supports a Range of versions, and a cluster has one active version. A binary that
// knows a later version behaves exactly as an older binary would, until an operator finalizes
// the upgrade. So until then any node can go back. docs/internals/upgrades.md has the protocol,
// and says which changes need a new version.
package version

import (
	"errors"
	"fmt"
	"strconv"
)

// Number is a cluster version. Zero means none.
type Number uint8

// The versions.
const (
	// Second is the version of the first release. Version 1 was never released.
	Second Number = iota + 2
	// Third is the version of v0.4.0. docs/internals/upgrades.md lists what each version brings.
	Third
	// Fourth is the version of v0.5.0.
	Fourth
	// Fifth is the version of v0.6.0.
	Fifth
	// Sixth is the version of v0.7.0.
	Sixth
	// Seventh is the version of v0.8.0.
	Seventh
)

// OldestServed is the oldest version under which this binary serves clients. It is that of the previous release.
// Under an older one a node only replays its logs, and waits for the upgrade to be finalized.
const OldestServed = Sixth

// ErrOutdated says why a node takes no clients under such a version, and what the operator can do.
var ErrOutdated = errors.New("this release rolls only from a finalized " + oldestServedRelease + ", and the cluster is older. " +
	"Go back, roll to each release in turn up to " + oldestServedRelease + ", and finalize each; or stop every node and start them all with this release")

// oldestServedRelease is the release that brought OldestServed.
const oldestServedRelease = "v0.7.0"

// IsOutdated reports whether n is known, and is older than OldestServed.
func (n Number) IsOutdated() bool { return n != 0 && n < OldestServed }

// Supported has the versions whose data this binary can open.
var Supported = Range{Oldest: Second, Newest: Seventh}

// Speakable returns the versions that a node may share with a peer, if its disk is pinned to some version or to none.
// On an outdated disk it talks only to its own release, since an older one would serve clients beside it.
func Speakable(pinned Number) Range {
	if pinned.IsOutdated() {
		return Supported.From(Supported.Newest)
	}
	return Supported.From(OldestServed)
}

// ErrUnsupported reports a cluster, a peer or data of a version outside a binary's range.
var ErrUnsupported = errors.New("incompatible version")

// Range is the versions from Oldest to Newest.
type Range struct {
	_              struct{} `cbor:",toarray"`
	Oldest, Newest Number
}

// Has reports whether n is in the range.
func (r Range) Has(n Number) bool { return r.Oldest <= n && n <= r.Newest }

// Overlaps reports whether some version is in both ranges.
func (r Range) Overlaps(other Range) bool {
	return r.Oldest <= other.Newest && other.Oldest <= r.Newest
}

// From leaves out the versions before n.
func (r Range) From(n Number) Range { return Range{Oldest: max(r.Oldest, n), Newest: r.Newest} }

// Check says why a binary with this range cannot be used for something that has version n, if it cannot.
func (r Range) Check(what string, n Number) error {
	switch {
	case n > r.Newest:
		return fmt.Errorf("%w: %s has cluster version %d, and this release supports %v: run a newer release", ErrUnsupported, what, n, r)
	case n < r.Oldest:
		return fmt.Errorf("%w: %s has cluster version %d, and this release supports %v: upgrade through the releases in between, and finalize each", ErrUnsupported, what, n, r)
	}
	return nil
}

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return strconv.Itoa(int(r.Newest))
	}
	return fmt.Sprintf("%d to %d", r.Oldest, r.Newest)
}
