package meta

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/version"
)

// Site is where a node stands. A rack is named within its zone. The zone is optional, and needs version.Third.
type Site struct{ Zone, Rack string }

func (s Site) String() string {
	if s.Zone == "" {
		return s.Rack
	}
	return s.Zone + "/" + s.Rack
}

// Site is where the cluster has the node.
func (n Node) Site() Site { return Site{n.Zone, n.Rack} }

// ClaimedSite is where the node said that it was when it last joined. One that names no zone stays in its own.
func (n Node) ClaimedSite() Site {
	return Site{cmp.Or(n.ClaimedZone, n.Zone), cmp.Or(n.ClaimedRack, n.Rack)}
}

// moveTo puts the node at a site, and keeps what it claims.
func (n *Node) moveTo(site Site) { n.Zone, n.Rack = site.Zone, site.Rack }

// acceptClaim puts the node where it says that it is.
func (n *Node) acceptClaim() {
	n.moveTo(n.ClaimedSite())
	n.ClaimedZone, n.ClaimedRack = "", ""
}

// claim notes where the node says that it is. That is believed if the cluster does not know better.
func (n *Node) claim(site Site) {
	n.moveTo(Site{cmp.Or(n.Zone, site.Zone), cmp.Or(n.Rack, site.Rack)})
	n.ClaimedZone, n.ClaimedRack = "", ""
	if site.Zone != n.Zone {
		n.ClaimedZone = site.Zone
	}
	if site.Rack != n.Rack {
		n.ClaimedRack = site.Rack
	}
}

// Has reports whether the selection includes the node of a name at a site.
func (sel Selection) Has(name string, site Site) bool {
	inZone, inRack := slices.Contains(sel.Zones, site.Zone), slices.Contains(sel.Racks, site.Rack)
	return slices.Contains(sel.Nodes, name) || inRack && (inZone || len(sel.Zones) == 0) || inZone && len(sel.Racks) == 0
}

// checkSites refuses a zone or a rack that is not among the nodes' sites, and a rack that could be any of several.
func (sel Selection) checkSites(sites []Site) *Error {
	var zones, racks []string
	zonesOf := map[string][]string{}
	for _, site := range sites {
		if site.Zone != "" {
			zones, zonesOf[site.Rack] = append(zones, site.Zone), append(zonesOf[site.Rack], site.Zone)
		}
		if len(sel.Zones) == 0 || slices.Contains(sel.Zones, site.Zone) {
			racks = append(racks, site.Rack)
		}
	}
	for _, zone := range sel.Zones {
		if len(zones) == 0 {
			return NoZones(zone)
		}
		if !slices.Contains(zones, zone) {
			return Errorf(NotFound, "there is no zone %q; the zones are %s", zone, nearest(zone, zones))
		}
	}
	for _, rack := range sel.Racks {
		switch known := slices.Contains(racks, rack); {
		case !known && len(sel.Zones) > 0:
			return Errorf(NotFound, "there is no rack %q in zone %s; the racks there are %s", rack, nearest("", sel.Zones), nearest(rack, racks))
		case !known:
			return Errorf(NotFound, "there is no rack %q; the racks are %s", rack, nearest(rack, racks))
		case len(sel.Zones) == 0 && len(slices.Compact(slices.Clone(zonesOf[rack]))) > 1:
			return Errorf(Invalid, "zones %s each have a rack %q: name its zone too", nearest("", zonesOf[rack]), rack)
		}
	}
	return nil
}

// NoZones refuses the name of a zone in a cluster that has none.
func NoZones(zone string) *Error {
	return Errorf(NotFound, "there is no zone %q: a node has one only if it was started with --zone, and the upgrade is finalized", zone)
}

// Site is where the cluster has the node.
func (n NodeStatus) Site() Site { return Site{n.Zone, n.Rack} }

// relieveOne counts a new machine against one that is down, if there is any. That lets a repair go ahead that was held back.
func (t *NodeTable) relieveOne() {
	i := slices.IndexFunc(t.nodes, func(n Node) bool { return n.IsFirst() && n.Down && !n.Unwanted() && !n.Maintenance && !n.Relieved })
	if i >= 0 && t.step.upgrade.Active >= version.Third {
		n := t.nodes[i]
		n.Relieved = true
		t.putNode(n)
	}
}

// spendRelief undoes relieveOne when some other machine is drained. A new machine cannot take the place of both.
func (t *NodeTable) spendRelief() {
	i := slices.IndexFunc(t.nodes, func(n Node) bool { return n.Relieved && !n.Departing() })
	if i >= 0 && t.step.upgrade.Active >= version.Fourth {
		n := t.nodes[i]
		n.Relieved = false
		t.putNode(n)
	}
}
