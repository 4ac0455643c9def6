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
	asBuilt          = outages.Design{Suspends: true, Witnesses: true}
	gaps             = []time.Duration{10 * time.Second, 2 * time.Minute}
)

// compare counts the sequences that a design rides out, and lists those in which it differs from another.
func compare(design, base map[outages.Sequence]bool) (ridden int, gained, lost []string) {
	for s, serves := range design {
		if serves {
			ridden++
		}
		if serves && !base[s] {
			gained = append(gained, s.String())
		} else if !serves && base[s] {
			lost = append(lost, s.String())
		}
	}
	slices.Sort(lost)
	return ridden, gained, lost
}

func TestWitnessesCostNoSequenceOfThreeEvents(t *testing.T) {
	for _, gap := range gaps {
		_, gained, lost := compare(outages.Survey(3, gap, asBuilt), outages.Survey(3, gap, withoutWitnesses))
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
			base := outages.Survey(size, gap, withoutWitnesses)
			for _, d := range []outages.Design{
				withoutWitnesses, asBuilt,
				{MetadataDropsAfter: slow, QueuesDropAfter: slow},
				{MetadataDropsAfter: quick, QueuesDropAfter: quick},
				{Suspends: true, MetadataDropsAfter: quick},
				{Suspends: true, Witnesses: true, MetadataDropsAfter: slow, QueuesDropAfter: slow},
			} {
				survey := outages.Survey(size, gap, d)
				ridden, gained, lost := compare(survey, base)
				t.Logf("%d nodes, %v, %v: %d of %d, +%d -%d: %s", size, gap, d, ridden, len(survey), len(gained), len(lost), strings.Join(lost, "; "))
				isRepaired := size > 3 && gap > slow
				if !isRepaired && survey[outages.Sequence{outages.Killed, outages.Blackout}] && survey[outages.Sequence{outages.Killed, outages.Killed, outages.FirstReturns}] {
					t.Errorf("%+v rides out both on %d nodes, so it cannot be safe", d, size)
				}
			}
		}
	}
}
