package chaos

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/observe"
	"github.com/drover-mq/drover/test/lab/rig"
)

// fault is one way to strike. Whatever it does lasts until the episode's heal.
type fault struct {
	name     string
	weight   int
	destroys bool // a disk
	atRest   bool // it needs a cluster in which nothing is moving
	// timed marks a fault that clients must not notice. No other may strike with it, so
	// it is drawn only if it is named alone.
	timed bool
	// halfDead marks a fault that is drawn only if it is named, so that a seed which once failed keeps its faults.
	halfDead bool
	strike   func(*run, context.Context) error
}

var faults = []fault{
	{name: "kill", weight: 4, strike: (*run).killSome},
	{name: "restart", weight: 3, strike: (*run).restart},
	{name: "terminate", weight: 1, strike: (*run).terminate},
	{name: "pause", weight: 4, strike: (*run).pause},
	{name: "partition", weight: 4, strike: (*run).partition},
	{name: "one-way", weight: 2, strike: (*run).oneWay},
	{name: "link", weight: 2, strike: (*run).link},
	{name: "rack", weight: 2, strike: (*run).loseRack},
	{name: "metadata-leader", weight: 3, strike: (*run).loseMetadataLeader},
	{name: "metadata-majority", weight: 2, strike: (*run).loseMetadataMajority},
	{name: "everything", weight: 2, strike: (*run).loseEverything},
	{name: "full-disk", weight: 2, strike: injector("fill the disk of", func(*run) cluster.Faults { return cluster.Faults{DiskFull: true} })},
	{name: "stalled-disk", weight: 2, strike: injector("stall the disk of", func(*run) cluster.Faults { return cluster.Faults{DiskStall: true} })},
	{name: "slow-disk", weight: 1, strike: injector("slow the disk of", func(r *run) cluster.Faults {
		return cluster.Faults{SyncDelayMillis: 5 << r.random.IntN(7)}
	})},
	{name: "failing-writes", weight: 2, strike: injector("fail writes on", func(r *run) cluster.Faults {
		return cluster.Faults{WriteErrorOneIn: 1 << (2 * r.random.IntN(4))}
	})},
	{name: "clock", weight: 2, strike: injector("set the clock of", func(r *run) cluster.Faults {
		return cluster.Faults{ClockOffsetMillis: r.between(-time.Hour, time.Hour).Milliseconds()}
	})},
	{name: "empty-disk", weight: 2, destroys: true, strike: (*run).emptyDisk},
	{name: "old-disk", weight: 3, destroys: true, strike: (*run).oldDisk},
	{name: "corrupt-log", weight: 2, destroys: true, strike: (*run).corruptLog},
	{name: "failing-reads", weight: 2, destroys: true, strike: (*run).failReads},
	{name: "harm", weight: 3, destroys: true, strike: (*run).harm},
	{name: "rot-everywhere", weight: 2, destroys: true, atRest: true, strike: (*run).rotEverywhere},
	{name: "amnesia", weight: 2, destroys: true, atRest: true, strike: (*run).amnesia},
	{name: "partial", weight: 1, atRest: true, timed: true, strike: (*run).partial},
	{name: "hung-disk", weight: 1, halfDead: true, strike: lasting("hang the disk of", func(*run) cluster.Faults {
		return cluster.Faults{DiskStall: true, ReadStall: true}
	})},
	{name: "dead-disk", weight: 1, halfDead: true, strike: lasting("fail every write on", func(*run) cluster.Faults {
		return cluster.Faults{WriteErrorOneIn: 1}
	})},
	{name: "slow-syncs", weight: 1, halfDead: true, strike: lasting("slow the syncs of", func(r *run) cluster.Faults {
		return cluster.Faults{SyncDelayMillis: r.between(300*time.Millisecond, 1900*time.Millisecond).Milliseconds()}
	})},
	{name: "hung-reads", weight: 1, halfDead: true, strike: lasting("hang the reads of", func(*run) cluster.Faults {
		return cluster.Faults{ReadStall: true}
	})},
	{name: "hung-system-disk", weight: 1, halfDead: true, strike: lasting("hang the system disk of", func(*run) cluster.Faults {
		return cluster.Faults{SystemDiskStall: true}
	})},
	{name: "stalls", weight: 1, halfDead: true, strike: (*run).stallNowAndThen},
	{name: "stutter", weight: 1, halfDead: true, strike: (*run).stutter},
	{name: "starved", weight: 1, halfDead: true, strike: (*run).starve},
	{name: "full-link", weight: 1, halfDead: true, strike: (*run).fillLink},
	{name: "rotten-inodes", weight: 1, halfDead: true, strike: lasting("rot inodes on", func(r *run) cluster.Faults {
		return cluster.Faults{RottenInodeOneIn: 1 << r.random.IntN(4)}
	})},
	{name: "failing-files", weight: 1, halfDead: true, strike: lasting("fail the writes of one kind of file on", func(r *run) cluster.Faults {
		return cluster.Faults{FailingFiles: []string{"wal/cold", ".catalog"}[r.random.IntN(2)]}
	})},
	{name: "no-inodes", weight: 1, halfDead: true, strike: lasting("use up the inodes of", func(*run) cluster.Faults {
		return cluster.Faults{NoInodes: true}
	})},
}

// FaultNames lists the faults that Config.Faults may name.
func FaultNames() []string {
	var names []string
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

// StruckFigure names the figure that counts how often a fault struck.
func StruckFigure(fault string) string { return "struck_" + fault }

func (r *run) drawFaults() []fault {
	var hat []fault
	for _, f := range faults {
		if len(r.config.Faults) == 0 && !f.timed && !f.halfDead || slices.Contains(r.config.Faults, f.name) {
			hat = append(hat, slices.Repeat([]fault{f}, f.weight)...)
		}
	}
	first, second := hat[r.random.IntN(len(hat))], hat[r.random.IntN(len(hat))]
	if first.destroys || second.destroys {
		compatible := first.destroys != second.destroys && !first.atRest && !second.atRest
		if compatible && r.harsher.IntN(2) == 0 {
			return []fault{first, second}
		}
		return []fault{first}
	}
	if first.timed || first.halfDead && second.halfDead || r.random.IntN(2) == 0 {
		return []fault{first}
	}
	return []fault{first, second}
}

// victims draws up to so many nodes, and notes what will be done to them.
func (r *run) victims(verb string, most int) []*cluster.Node {
	nodes := r.pick(r.Nodes(), 1+r.random.IntN(most))
	r.Notef("%s %s", verb, list(nodes))
	return nodes
}

func list(nodes []*cluster.Node) string { return strings.Join(cluster.Names(nodes), " ") }

// kill ends the nodes together. Half the time they lose power.
func (r *run) kill(nodes []*cluster.Node) error {
	// Frozen first, so that none lives to see another die.
	for _, n := range nodes {
		n.Pause()
	}
	for _, n := range nodes {
		n.Kill()
	}
	return r.sometimesReboot(nodes...)
}

func (r *run) sometimesReboot(nodes ...*cluster.Node) (err error) {
	if r.harsher.IntN(2) == 0 {
		return nil
	}
	r.Notef("reboot %s", list(nodes))
	r.rebooted = append(r.rebooted, nodes...)
	for _, n := range nodes {
		err = errors.Join(err, n.Reboot())
	}
	return err
}

func (r *run) reviveAll(nodes []*cluster.Node) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, r.Revive(n))
	}
	return err
}

func (r *run) killSome(context.Context) error { return r.kill(r.victims("kill", 2)) }

func (r *run) restart(context.Context) error {
	nodes := r.victims("restart", 3)
	return errors.Join(r.kill(nodes), r.reviveAll(nodes))
}

func (r *run) terminate(context.Context) error {
	n := r.victims("terminate", 1)[0]
	n.Terminate(10 * time.Second) // Another fault may keep it from handing over. It is then killed, as systemd would.
	return r.sometimesReboot(n)
}

func (r *run) pause(context.Context) error {
	for _, n := range r.victims("pause", 2) {
		r.Pause(n)
	}
	return nil
}

func (r *run) partition(ctx context.Context) error {
	r.isolate(ctx, r.victims("cut off", len(r.Nodes())/2))
	return nil
}

func (r *run) oneWay(context.Context) error {
	if r.random.IntN(2) == 0 {
		r.Cut(r.victims("mute", 2), r.Nodes())
	} else {
		r.Cut(r.Nodes(), r.victims("deafen", 2))
	}
	return nil
}

func (r *run) link(context.Context) error {
	pair := r.pick(r.active(), 2)
	r.Notef("cut the link between %s", list(pair))
	r.Cut(pair, pair)
	return nil
}

// lose takes nodes away in one of three ways.
func (r *run) lose(ctx context.Context, what string, nodes []*cluster.Node) error {
	way := r.random.IntN(3)
	r.Notef("%s %s: %s", []string{"kill", "pause", "cut off"}[way], what, list(nodes))
	switch way {
	case 0:
		return r.kill(nodes)
	case 1:
		for _, n := range nodes {
			r.Pause(n)
		}
	default:
		r.isolate(ctx, nodes)
	}
	return nil
}

func (r *run) loseRack(ctx context.Context) error {
	return r.lose(ctx, "a rack", r.rackOf(r.pick(r.Nodes(), 1)[0]))
}

// status asks until some node answers. If none does, the fault that wanted to know finds no victim.
func (r *run) status(ctx context.Context) observe.Status {
	for _, n := range r.Where((*cluster.Node).Awake) {
		if status, err := n.API().Status(ctx); err == nil && status.MetadataLeader != "" {
			return status
		}
	}
	return observe.Status{}
}

func (r *run) loseMetadataLeader(ctx context.Context) error {
	leader := r.status(ctx).MetadataLeader
	return r.lose(ctx, "the metadata leader", r.Where(func(n *cluster.Node) bool { return n.Name == leader }))
}

func (r *run) loseMetadataMajority(ctx context.Context) error {
	status := r.status(ctx)
	voters := r.Where(func(n *cluster.Node) bool { return status.Node(n.Name).MetadataVoter })
	nodes := r.pick(voters, len(voters)/2+1)
	r.Notef("kill most of the metadata voters: %s", list(nodes))
	return r.kill(nodes)
}

// loseEverything kills every node. Some may boot at once, and the others only at the heal.
func (r *run) loseEverything(context.Context) error {
	r.Notef("kill every node")
	err := r.kill(r.Nodes())
	share := []float64{0, 0.3, 0.8}[r.harsher.IntN(3)]
	early := r.Where(func(*cluster.Node) bool { return r.harsher.Float64() < share })
	r.Notef("start at once: %s", list(early))
	return errors.Join(err, r.reviveAll(early))
}

func injector(verb string, draw func(*run) cluster.Faults) func(*run, context.Context) error {
	return func(r *run, _ context.Context) (err error) {
		for _, n := range r.victims(verb, 2) {
			err = errors.Join(err, n.Inject(draw(r)))
			r.undo = append(r.undo, func() error { return n.Inject(cluster.Faults{}) })
		}
		return err
	}
}

// sometimesRevive brings a stopped node back now, or leaves that to the heal. It may reboot first.
func (r *run) sometimesRevive(n *cluster.Node, err error) error {
	err = errors.Join(err, r.sometimesReboot(n))
	if err == nil && r.random.IntN(2) == 0 {
		err = r.Revive(n)
	}
	return err
}

func (r *run) emptyDisk(context.Context) error {
	n := r.victims("empty the disk of", 1)[0]
	return r.sometimesRevive(n, r.wipe(n))
}

func (r *run) wipe(n *cluster.Node) error {
	r.wiped = n
	return n.Wipe()
}

func (r *run) corruptLog(context.Context) error {
	n := r.victims("corrupt the log of", 1)[0]
	r.corrupted = true
	return r.sometimesRevive(n, n.Corrupt(r.random))
}

func (r *run) oldDisk(ctx context.Context) error {
	n := r.victims("copy the disk of", 1)[0]
	if r.random.IntN(2) == 0 {
		if r.harsher.IntN(2) == 0 {
			n.Terminate(10 * time.Second) // Such a copy looks perfect when it is put back.
		}
		n.Kill()
	}
	if err := errors.Join(n.Backup(), r.Revive(n), rig.Sleep(ctx, r.between(200*time.Millisecond, 4*time.Second))); err != nil {
		return err
	}
	r.Notef("put back the old disk of %s", n.Name)
	return r.sometimesRevive(n, n.Restore())
}

// amnesia is the trap that promise 6 is for. While one copy lags, messages are
// confirmed on the other two. Then one of those stops and the other forgets. The
// two that remain look like a majority, and must not act as one. Half the time
// every other node dies too, so that none remembers how far the forgetful one got.
func (r *run) amnesia(ctx context.Context) error {
	voters := r.inventory.Queues[r.random.IntN(len(r.inventory.Queues))].Voters
	trio := r.pick(r.Where(func(n *cluster.Node) bool { return slices.Contains(voters, n.Name) }), 3)
	lagging, witness, forgetful := trio[0], trio[1], trio[2]
	forget, disk := func() error { return r.wipe(forgetful) }, "an empty"
	if r.random.IntN(2) == 0 {
		forget, disk = forgetful.Restore, "an old"
		if err := forgetful.Backup(); err != nil {
			return err
		}
	}
	r.Notef("cut off %s; then kill %s, give %s %s disk, and heal the cut", lagging.Name, witness.Name, forgetful.Name, disk)
	began := time.Now()
	r.Isolate(trio[:1])
	if err := rig.Sleep(ctx, 2500*time.Millisecond); err != nil {
		return err
	}
	dying := trio[1:]
	if r.harsher.IntN(2) == 0 {
		r.Notef("kill every node")
		dying = r.Nodes()
	}
	if err := r.kill(dying); err != nil {
		return err
	}
	// Past the grace period, repair may have changed these queues' members.
	if time.Since(began) < repairAfter/2 {
		var stranded []string
		for _, q := range r.inventory.Queues {
			if !slices.ContainsFunc(q.Voters, func(node string) bool { return !slices.Contains(voters, node) }) {
				stranded = append(stranded, q.Name)
			}
		}
		r.expectOutage(stranded, r.Nodes())
	}
	r.Heal(true)
	return errors.Join(forget(), r.reviveAll(r.Where(func(n *cluster.Node) bool { return n != witness })))
}

// isolate cuts the cluster in two, and works out which queues each side cannot serve.
func (r *run) isolate(ctx context.Context, side []*cluster.Node) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	// A node that is still starting may not list all that it holds.
	unsure := r.Where(func(n *cluster.Node) bool { return !n.Awake() || !r.drained[n.Name] && n.API().Ready(ctx) != nil })
	r.Isolate(side)
	rest := r.Where(func(n *cluster.Node) bool { return !slices.Contains(side, n) })
	for _, nodes := range [][]*cluster.Node{side, rest} {
		if len(nodes) == 1 {
			r.expectOutage(r.Engine.QueueNames(), nodes)
		} else if !slices.ContainsFunc(nodes, func(n *cluster.Node) bool { return slices.Contains(unsure, n) }) {
			r.expectOutage(r.outOfReach(ctx, nodes), nodes)
		}
	}
}

// outOfReach lists the queues of which some nodes hold fewer than two copies.
// Whatever changes are under way, those nodes can never make a majority alone.
func (r *run) outOfReach(ctx context.Context, nodes []*cluster.Node) []string {
	holders := map[string][]string{}
	// Twice, as a copy that moves between two nodes could slip past one round.
	for _, n := range slices.Concat(nodes, nodes) {
		replicas, err := n.API().Replicas(ctx)
		if err != nil {
			return nil
		}
		for _, replica := range replicas {
			if !slices.Contains(holders[replica.Queue], n.Name) {
				holders[replica.Queue] = append(holders[replica.Queue], n.Name)
			}
		}
	}
	return slices.DeleteFunc(r.Engine.QueueNames(), func(name string) bool { return len(holders[name]) >= 2 })
}

// expectOutage records that until the heal, no publish to the queues through the nodes may be confirmed.
func (r *run) expectOutage(queues []string, nodes []*cluster.Node) {
	outage := history.Outage{From: r.Engine.Now(), Nodes: cluster.Names(nodes)}
	r.undo = append(r.undo, func() error {
		outage.To = r.Engine.Now()
		for _, name := range queues {
			r.outages[name] = append(r.outages[name], outage)
		}
		return nil
	})
}
