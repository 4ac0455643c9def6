package sim

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

func TestSickDisks(t *testing.T) { runChosenSeeds(t, Sick) }

// Every message is damaged on two of its three copies. Then those nodes restart, are cut
// off and are drained, at random.
func TestOneSoundCopyOfEachMessageIsEnough(t *testing.T) {
	stage(t, 30, 6, 3, func(s scene) {
		const messages = 30
		copies := s.voters(s.group)
		for range messages {
			s.confirm(s.queue, copies[0], 1, time.Second)
		}
		s.pass(pick(s.cluster, 3*time.Second, 12*time.Second))
		for number := range uint32(messages) {
			text, spared := binary.BigEndian.AppendUint32([]byte(bodyMark), number), pick(s.cluster, copies...)
			for _, n := range copies {
				for _, spot := range n.disk.Find(text) {
					if n != spared {
						n.identity.damaged, n.identity.rotten = true, true
						n.disk.Inflict(pick(s.cluster, memdisk.FlippedBit, memdisk.BadSectors, memdisk.LostWrite), spot, len(text), s.rand)
						s.counts["harm"]++
					}
				}
			}
		}
		s.expect(s.counts["harm"] >= 2*messages, "only %d copies were found", s.counts["harm"])

		s.After(s.between(0, 10*time.Second), s.newConsumer(s.queue).start)
		s.drain(copies[:1+s.rand.IntN(3)]...)
		for range 6 {
			n := pick(s.cluster, copies...)
			if s.oneIn(3) {
				s.mendLater(s.isolate(n))
			} else {
				s.crash(n, s.anyStop())
			}
			s.pass(s.between(0, time.Second))
		}
	})
}

// All the disks are on one shared store. The nodes die before their catalogs list the last batch.
func TestAFewBlocksThatFailOnEveryDiskForAFewSecondsCostNothing(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		s.confirm(s.queue, s.nodes[0], 1, time.Second)
		s.pass(3 * time.Millisecond)
		for _, n := range s.nodes {
			s.kill(n)
			n.identity.damaged, n.identity.rotten = true, true
			for _, spot := range n.disk.Find([]byte(bodyMark)) {
				n.disk.Inflict(memdisk.BadSectors, spot, 1, s.rand)
			}
		}
		for _, n := range s.nodes {
			s.start(n)
		}
		s.pass(10 * time.Second)
		for _, n := range s.nodes {
			n.disk.ClearBadSectors()
			n.identity.rotten = false // The audit of bodies can read the disk again.
		}
		s.newConsumer(s.queue).start()
	})
}

// Two nodes passed the metadata back and forth 20,000 times, so that neither learned why it need not.
func TestTheMetadataIsNotHandedBackAndForth(t *testing.T) { runSeeds(t, Sick, []uint64{20281905}) }
