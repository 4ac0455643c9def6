package model

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/model/outages"
)

var (
	withoutWitnesses = outages.Design{Suspends: true}
	asBuilt          = outages.Design{Suspends: true, Witnesses: true, Releases: true, KeepsASeat: true}
	gaps             = []time.Duration{10 * time.Second, 2 * time.Minute}
)

// compare counts the sequences that a design rides out, and lists those in which it differs from another.
func compare(design, base map[outages.Sequence]outages.Score) (ridden int, gained, lost []string) {
	for s, score := range design {
		serves := score.RidesOut()
		if serves {
			ridden++
		}
		if serves && !base[s].RidesOut() {
			gained = append(gained, s.String())
		} else if !serves && base[s].RidesOut() {
			lost = append(lost, s.String())
		}
	}
	slices.Sort(lost)
	return ridden, gained, lost
}

func TestWitnessesCostNoSequenceOfThreeEvents(t *testing.T) {
	for _, gap := range gaps {
		_, gained, lost := compare(outages.Short.Survey(3, gap, asBuilt), outages.Short.Survey(3, gap, withoutWitnesses))
		if len(lost) > 0 || !slices.Contains(gained, "loses power, reboots") {
			t.Errorf("with gaps of %v they gain %q, and lose %q", gap, gained, lost)
		}
	}
}

// With -all and -v this prints the table of journal/rebooting-beside-a-dead-node.md.
func TestNoDesignRidesOutBothABlackoutAndTheFirstNodesReturn(t *testing.T) {
	const quick, slow = 3 * time.Second, time.Minute
	sizes := []int{3}
	if *all {
		sizes = []int{3, 5, 9}
	}
	for _, size := range sizes {
		for _, gap := range gaps {
			base := outages.Short.Survey(size, gap, withoutWitnesses)
			for _, d := range []outages.Design{
				withoutWitnesses, asBuilt,
				{MetadataDropsAfter: slow, QueuesDropAfter: slow},
				{MetadataDropsAfter: quick, QueuesDropAfter: quick},
				{Suspends: true, MetadataDropsAfter: quick},
				{Suspends: true, Witnesses: true, MetadataDropsAfter: slow, QueuesDropAfter: slow},
			} {
				survey := outages.Short.Survey(size, gap, d)
				ridden, gained, lost := compare(survey, base)
				t.Logf("%d nodes, %v, %v: %d of %d, +%d -%d: %s", size, gap, d, ridden, len(survey), len(gained), len(lost), strings.Join(lost, "; "))
				isRepaired := size > 3 && gap > slow
				if !isRepaired && survey[outages.Sequence{outages.Killed, outages.Blackout}].RidesOut() && survey[outages.Sequence{outages.Killed, outages.Killed, outages.FirstReturns}].RidesOut() {
					t.Errorf("%+v rides out both on %d nodes, so it cannot be safe", d, size)
				}
			}
		}
	}
}

// With -all and -v this prints the table of journal/first-to-fail.md.
func TestTheDesignAsBuiltRidesOutMoreThanItsRivals(t *testing.T) {
	for _, c := range []struct {
		name       string
		repertoire outages.Repertoire
		nodes      int
		rival      outages.Design
	}{
		{"every absent voter is replaced", outages.Racks, 9, outages.Design{Suspends: true, Witnesses: true}},
		{"no witnesses", outages.Long, 3, withoutWitnesses},
		{"witnesses never resign", outages.Long, 3, outages.Design{Suspends: true, Witnesses: true}},
	} {
		t.Run(c.name, func(t *testing.T) {
			large.mustFit(t)
			for _, gap := range gaps {
				built, rival := c.repertoire.Survey(c.nodes, gap, asBuilt), c.repertoire.Survey(c.nodes, gap, c.rival)
				ridden, gained, lost := compare(built, rival)
				var choices, served, rivalServed int
				for s, score := range built {
					choices, served, rivalServed = choices+score.Choices, served+score.Served, rivalServed+rival[s].Served
				}
				t.Logf("%v: %d sequences of %d, +%d -%d; %d choices of %d, against %d", gap, ridden, len(built), len(gained), len(lost), served, choices, rivalServed)
				if len(gained) <= len(lost) && served <= rivalServed {
					t.Errorf("with gaps of %v the rival is as good by both counts", gap)
				}
			}
		})
	}
}
