package imports

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/control/meta"
)

// claimsOf returns a claim on each vhost in which d has policies, queues, exchanges or bindings. The policies must be in order of rank.
// A claim's File does not depend on the order of the items, since two exports of one broker may differ in that.
func claimsOf(d *meta.Definitions) (claims []meta.Claim) {
	sums, policies := map[string]uint64{}, map[string][]byte{}
	var text []byte
	add := func(vhost, format string, args ...any) {
		text = fmt.Appendf(text[:0], format, args...)
		digest := sha256.Sum256(text)
		sums[vhost] += binary.BigEndian.Uint64(digest[:])
	}
	for _, p := range d.Policies {
		add(p.VHost, "%q %q %q %d %t %v\n", p.Name, p.Pattern, p.ApplyTo, p.Priority, p.Operator, p.Definition)
		policies[p.VHost] = append(policies[p.VHost], text...)
	}
	for _, q := range d.Queues {
		add(q.VHost, "queue %q", q.Name)
	}
	for _, x := range d.Exchanges {
		add(x.VHost, "exchange %q", x.Name)
	}
	for _, b := range d.Bindings {
		add(b.VHost, "binding %q %q %t %q %v", b.Source, b.Destination, b.ToExchange, b.Key, b.Args)
	}
	for _, vhost := range slices.Sorted(maps.Keys(sums)) {
		claim := meta.Claim{VHost: vhost, File: fmt.Sprintf("%016x", sums[vhost])}
		if policies[vhost] != nil { // The first release names its interim policies so.
			digest := sha256.Sum256(policies[vhost])
			claim.Interims = fmt.Sprintf("%s%x.", meta.InterimPrefix, digest[:4])
		}
		claims = append(claims, claim)
	}
	return claims
}

// IsInterim reports whether a policy has a name that the first release keeps for its imports.
func IsInterim(p meta.Policy) bool { return strings.HasPrefix(p.Name, meta.InterimPrefix) }

// WithoutInterims returns a copy of d that lacks those policies.
func WithoutInterims(d *meta.Definitions) *meta.Definitions {
	rest := *d
	rest.Policies = where(d.Policies, func(p meta.Policy) bool { return !IsInterim(p) })
	return &rest
}
