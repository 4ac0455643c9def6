package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/rig"
)

// failReads has some or all of one node's reads fail. It may start like that, too.
func (r *run) failReads(context.Context) error {
	n := r.victims("fail reads on", 1)[0]
	r.corrupted = true
	r.undo = append(r.undo, func() error { return n.Inject(cluster.Faults{}) })
	restart := r.random.IntN(2) == 0
	oneIn := 1 << r.random.IntN(4)
	if restart {
		n.Kill()
		oneIn *= 16 // A start that can read nothing has no identity, which is another fault.
	}
	return errors.Join(n.Inject(cluster.Faults{ReadErrorOneIn: oneIn}), r.Revive(n))
}

// harm damages one file of one node, which is running or stopped.
func (r *run) harm(context.Context) error {
	n := r.pick(r.Nodes(), 1)[0]
	if r.random.IntN(2) == 0 {
		n.Kill()
	} else {
		r.harmed = n
	}
	return r.inflict(n, cluster.Harms[r.random.IntN(len(cluster.Harms))])
}

// rotEverywhere flips a bit on every node, and restarts them all. The chance that two
// bits are in copies of one entry is slight, so every message keeps a sound copy.
func (r *run) rotEverywhere(context.Context) (err error) {
	err = r.kill(r.Nodes())
	for _, n := range r.Nodes() {
		err = errors.Join(err, r.inflict(n, cluster.FlippedBit))
	}
	return err
}

func (r *run) inflict(n *cluster.Node, h cluster.Harm) error {
	r.corrupted = true
	name, err := n.Inflict(h, r.random)
	r.Notef("%s in %s of %s", h, name, n.Name)
	return err
}

// awaitScrub waits until a node that was harmed while it ran has read all its files since.
// Until then the damage may be unknown, and losing other disks could lose a message.
func (r *run) awaitScrub(ctx context.Context) error {
	n, began := r.harmed, time.Now()
	r.harmed = nil
	// The first time that status gives may be from before the harm, and the next pass to end may have begun before it.
	// Times are only told apart, and not ordered, since a fault may have set the node's clock.
	for seen := []time.Time{}; n != nil && len(seen) < 3; {
		if last := r.status(ctx).Node(n.Name).ScrubbedAt; !last.IsZero() && !slices.ContainsFunc(seen, last.Equal) {
			seen = append(seen, last)
		}
		if time.Since(began) > rig.HealLimit {
			r.Report.Violate(history.Violationf(history.NotConverged, n.Name, "has not scrubbed its files"))
			return errNotConverged
		}
		if err := rig.Sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
