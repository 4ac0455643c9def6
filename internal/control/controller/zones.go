package controller

import (
	"fmt"
	"strings"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// exposure says which single failures would cost a replicated group its majority.
type exposure struct{ rack, zone bool }

// exposureOf takes the group's nodes. One without a zone may be in any rack of its rack's name.
func exposureOf[N any](nodes []N, siteOf func(N) meta.Site) (e exposure) {
	fatal := func(together int) bool { return together > 1 && 2*together >= len(nodes) }
	for _, n := range nodes {
		site, inRack, inZone := siteOf(n), 0, 0
		for _, o := range nodes {
			other := siteOf(o)
			if other.Rack == site.Rack && (other.Zone == site.Zone || other.Zone == "") {
				inRack++
			}
			if other.Zone == site.Zone && site.Zone != "" {
				inZone++
			}
		}
		e = exposure{e.rack || fatal(inRack), e.zone || fatal(inZone)}
	}
	return e
}

// hasSeveralZones reports whether the operator has asked for safety from the loss of a zone.
func hasSeveralZones(nodes []meta.Node) bool {
	first := ""
	for i := range nodes {
		if n := &nodes[i]; n.Zone != "" && !n.Hidden() {
			if first != "" && n.Zone != first {
				return true
			}
			first = n.Zone
		}
	}
	return false
}

func (in *inspector) warnOfSharedZones() {
	in.warnings.Set(health.SharedZones, in.tracker.sharingZones > 0 && hasSeveralZones(in.state.Nodes.All()),
		"%s", in.describeSharing("zone", in.tracker.sharingZones, in.tracker.viewOf(ident.MetaGroup).exposed.zone))
}

// describeSharing is the text of a warning about some groups, of which the metadata may be one.
func (in *inspector) describeSharing(domain string, groups int, withMetadata bool) string {
	var parts []string
	if withMetadata {
		groups--
		parts = append(parts, fmt.Sprintf("the metadata has a majority of its voters in one %s, so exchanges and declares would stop if that failed", domain))
	}
	if groups > 0 {
		parts = append(parts, fmt.Sprintf("queues that have a majority of their copies in one %s, and would stop if it failed: %d", domain, groups))
	}
	return strings.Join(parts, "; ") + in.adviceOnRacks()
}
