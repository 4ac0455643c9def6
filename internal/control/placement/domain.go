package placement

// Nodes fail together in racks, and racks in zones. Copies are spread over zones first, and then over the racks of each.

// zoneWeight makes one more copy in a zone worse than any number more in a rack.
const zoneWeight = maxCopies + 1

// numberDomains gives every node its rack, and every rack its zone. Racks of one name in two zones are two racks.
// A node without a zone is in that of its rack's other nodes, so nothing moves while a rack's nodes are given
// their zone one by one. If they have none, or several, the rack is a zone by itself.
func (c *cluster) numberDomains() {
	implied := map[string]string{}
	for i := range c.nodes {
		if n := &c.nodes[i]; n.Zone != "" {
			if zone, seen := implied[n.Rack]; !seen {
				implied[n.Rack] = n.Zone
			} else if zone != n.Zone {
				implied[n.Rack] = ""
			}
		}
	}
	type name struct{ zone, rack string }
	racks, zones := map[name]int{}, map[name]int{}
	for i := range c.nodes {
		n := &c.nodes[i]
		rack := name{n.Zone, n.Rack}
		if rack.zone == "" {
			rack.zone = implied[n.Rack]
		}
		if _, known := racks[rack]; !known {
			zone := rack
			if zone.zone != "" {
				zone.rack = ""
			}
			racks[rack] = c.addRack()
			if _, known := zones[zone]; !known {
				zones[zone] = racks[rack]
			}
			c.zoneOf[racks[rack]] = zones[zone]
		}
		n.rack = racks[rack]
	}
}

// addRack returns a new rack, in a zone of its own. A zone has the number of its first rack.
func (c *cluster) addRack() int {
	rack := len(c.racks)
	c.racks, c.zoneOf = append(c.racks, 0), append(c.zoneOf, rack)
	return rack
}

// sharing says how much the nodes of s would fail together with a rack. It is zero if none is in its zone.
func (c *cluster) sharing(s *set, rack int) (crowding int) {
	for _, m := range s.all() {
		if other := c.nodes[m].rack; c.zoneOf[other] == c.zoneOf[rack] {
			crowding += zoneWeight + count(other == rack)
		}
	}
	return crowding
}

// gathersMajority reports whether a copy that moves beside others would give a zone or a rack more of q, and half or more.
func (c *cluster) gathersMajority(q *queue, from, to index, others *set) bool {
	rest := q.members.without(from)
	before, after := c.sharing(&rest, c.nodes[from].rack), c.sharing(&rest, c.nodes[to].rack)
	crowding := c.sharing(others, c.nodes[to].rack)
	beside := crowding % zoneWeight
	if after/zoneWeight > before/zoneWeight {
		beside = crowding / zoneWeight
	}
	return after > before && beside > 0 && 2*(beside+1) >= int(q.copies)
}

// widestDomains returns, for each rack, the domain that bounds its share of copies, and how many of those are open.
// They are the zones, unless only one is open.
func (c *cluster) widestDomains() (domainOf []int, open int) {
	zones, own, racks := map[int]bool{}, make([]int, len(c.racks)), 0
	for rack, size := range c.racks {
		if own[rack] = rack; size > 0 {
			zones[c.zoneOf[rack]], racks = true, racks+1
		}
	}
	if len(zones) > 1 {
		return c.zoneOf, len(zones)
	}
	return own, racks
}
