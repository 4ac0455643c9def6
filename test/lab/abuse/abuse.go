// Package abuse attacks a real cluster with workloads that are hostile but well formed,
// and checks that the harm stays with whoever caused it.
//
// Each Act runs in a vhost of its own. Meanwhile a bystander in another vhost publishes,
// consumes, logs in and probes on every node. A Verdict says what the bystander saw, and how
// much memory the nodes took. Findings are fixed acts, each of which once took a cluster
// down. Generate draws further ones from a seed.
package abuse

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// The bystander's targets. Only Verdict.Missed looks at them, since a busy machine misses any.
const (
	confirmTarget = time.Second
	loginTarget   = 2 * time.Second
	probeTarget   = 2 * time.Second
)

// patience bounds every wait for something that must happen.
const patience = 10 * time.Minute

// fullSizeBytes is the memory limit for which the acts' sizes are written.
const fullSizeBytes = 1 << 30

// Config describes the cluster that is attacked.
type Config struct {
	Binary, Dir string
	// MemoryBytes is each node's limit. Below 1 GiB, the acts shrink in proportion.
	MemoryBytes int64
	// Cgroup, if set, is a directory of the memory controller under which each node gets a
	// cgroup. The nodes must then find their limit by themselves.
	Cgroup string
	// Duration is how long an act keeps up a flood.
	Duration time.Duration
	// Procs is each node's GOMAXPROCS.
	Procs int
	// TLS makes attackers and the bystander speak TLS, over both AMQP and HTTP.
	TLS bool
	// Drain keeps replacing the node of the third rack while an act plays, so that every queue is always moving.
	// Clients then use only the other two.
	Drain bool
	// Bystander, if set, is a command that runs Bystand. In the attackers' own process,
	// a bystander would wait for the processor behind all of them.
	Bystander []string
}

// Act is one attack.
type Act struct {
	Name string
	// Play returns an error if the broker did not answer as docs/internals/bounds.md says.
	Play func(ctx context.Context, a *Attacker) error
}

// Stage is a cluster of three nodes, ready for acts.
type Stage struct {
	*cluster.Cluster
	config Config
	acts   int
}

// NewStage starts the cluster. Close ends it.
func NewStage(ctx context.Context, config Config) (*Stage, error) {
	shape := cluster.Config{Nodes: 3, Racks: 3, Procs: config.Procs, Binary: config.Binary, Parent: config.Dir, TLS: config.TLS}
	if config.Cgroup != "" {
		shape.Cgroup, shape.CgroupBytes = config.Cgroup, config.MemoryBytes
	} else {
		shape.Args = []string{"--memory-limit", fmt.Sprint(config.MemoryBytes)}
	}
	c, err := cluster.New(shape)
	if err != nil {
		return nil, err
	}
	if err := c.Form(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return &Stage{Cluster: c, config: config}, nil
}

// Verdict is what came of an act.
type Verdict struct {
	Act  string
	Took time.Duration
	// Broken lists what must never happen, however slow the machine.
	Broken []string
	// PeakBytes is the most memory that any node had resident.
	PeakBytes int64
	// LiveBytes is the most that a probe saw any node's collector keep.
	LiveBytes int64
	// These are the bystander's worst.
	Confirm, Login, Probe time.Duration
	// Drains has how long each took.
	Drains []time.Duration
}

// Missed lists the targets for latency that were not met.
func (v Verdict) Missed() (missed []string) {
	for _, t := range []struct {
		what        string
		took, limit time.Duration
	}{{"a confirm", v.Confirm, confirmTarget}, {"a first login", v.Login, loginTarget}, {"a probe", v.Probe, probeTarget}} {
		if t.took > t.limit {
			missed = append(missed, fmt.Sprintf("%s took %v, and may take %v", t.what, t.took.Round(time.Millisecond), t.limit))
		}
	}
	return missed
}

func (v Verdict) String() string {
	text := fmt.Sprintf("%-28s %5.1f s  peak %4d MiB  live %4d MiB  confirm %4d ms  login %4d ms  probe %4d ms", v.Act, v.Took.Seconds(),
		v.PeakBytes>>20, v.LiveBytes>>20, v.Confirm.Milliseconds(), v.Login.Milliseconds(), v.Probe.Milliseconds())
	if len(v.Drains) > 0 {
		text += fmt.Sprintf("  drains %d, the longest %.1f s", len(v.Drains), slices.Max(v.Drains).Seconds())
	}
	return strings.Join(append([]string{text}, v.Broken...), "\n  BROKEN: ")
}

// Play runs an act, and then deletes its vhost. The bystander watches both.
func (s *Stage) Play(ctx context.Context, act Act) (Verdict, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s.acts++
	a, err := s.newAttacker(ctx, fmt.Sprint("hostile-", s.acts))
	if err != nil {
		return Verdict{}, err
	}
	stopBystander, err := s.startBystander(ctx)
	if err != nil {
		return Verdict{}, err
	}
	for _, n := range s.Nodes() {
		n.ResetPeak()
	}
	stopDrains := s.startDrains(ctx)
	began := time.Now()
	wrong := act.Play(ctx, a)
	took := time.Since(began)
	drains := stopDrains() // The last must end while all that the attacker has made is still there.
	wrong = errors.Join(wrong, drains.err, a.leave(ctx))

	v := stopBystander()
	v.Act, v.Took, v.Login = act.Name, took, max(v.Login, a.neighbourLogin)
	v.Drains, v.PeakBytes = drains.took, drains.peakBytes
	if wrong != nil {
		v.Broken = append(v.Broken, wrong.Error())
	}
	for _, n := range s.Nodes() {
		v.PeakBytes = max(v.PeakBytes, n.PeakBytes())
	}
	if v.PeakBytes > s.config.MemoryBytes {
		v.Broken = append(v.Broken, fmt.Sprintf("a node took %d MiB", v.PeakBytes>>20))
	}
	for _, crash := range s.Crashes() {
		v.Broken = append(v.Broken, crash.String())
	}
	return v, nil
}
