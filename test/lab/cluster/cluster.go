// Package cluster runs real drover processes on one Linux machine, and harms them.
//
// Each node has a loopback address of its own, drawn at random so that several
// clusters can share a machine. That also makes partitions possible without
// root: a node dials from its own address, so a proxy in front of each node
// knows who is calling. No process outlives the program that started it.
package cluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/load"
	"github.com/drover-mq/drover/test/lab/observe"
)

const (
	user         = "lab"
	seedsMax     = 12
	nodesPerNet  = 250
	netsPerBlock = 8
	formPatience = 5 * time.Minute
)

// Config describes a cluster.
type Config struct {
	Nodes       int           `yaml:"nodes"`
	Racks       int           `yaml:"racks"`
	RepairAfter time.Duration `yaml:"repair_after"` // 0 leaves the broker's default
	Procs       int           `yaml:"gomaxprocs"`   // 0 gives each node twice its share of the cores
	Args        []string      `yaml:"args"`         // added to `drover serve`
	Env         []string      `yaml:"env"`
	// MQTT gives each node ports for that, without TLS.
	MQTT bool `yaml:"mqtt"`
	// Zones is how many zones the racks are dealt to. ZoneRoundTrip is added between those, by Proxies.
	Zones         int           `yaml:"zones"`
	ZoneRoundTrip time.Duration `yaml:"zone_round_trip"`
	// CPUs, such as "0,1", confines all nodes together to those processors. It needs taskset.
	CPUs string `yaml:"cpus"`
	// OwnCores, unless it is zero, gives the lab and each node so many processors that no other uses. It needs taskset.
	OwnCores int `yaml:"own_cores"`
	// Disks are dealt in turn to the nodes of each rack. They need a drover built with `-tags faults`.
	Disks []load.Bytes `yaml:"disks"`

	Binary  string `yaml:"-"`
	Parent  string `yaml:"-"` // where to make the cluster's directory
	Proxies bool   `yaml:"-"` // needed by Cut; they add a hop to all peer traffic
	// TLS makes the ports for AMQP and HTTP speak only TLS.
	TLS bool `yaml:"-"`
	// Cgroup, if set, is where each node gets a cgroup with CgroupBytes of memory.
	Cgroup      string `yaml:"-"`
	CgroupBytes int64  `yaml:"-"`
}

// Cluster is a set of nodes, running or not.
type Cluster struct {
	Config
	Dir string

	password string
	net      [2]int
	network  network
	cores    []string // see setCoresApart

	mu      sync.Mutex
	nodes   []*Node
	crashes []history.Violation
}

// New makes the cluster's directory, and starts nothing. Close undoes it.
func New(config Config) (*Cluster, error) {
	if config.Parent != "" {
		if err := os.MkdirAll(config.Parent, 0o755); err != nil {
			return nil, err
		}
	}
	dir, err := os.MkdirTemp(config.Parent, "drover-lab-")
	if err != nil {
		return nil, err
	}
	if cores := runtime.NumCPU(); config.Procs == 0 {
		config.Procs = cmp.Or(config.OwnCores, min(cores, max(2, 2*cores/config.Nodes)))
	}
	config.Proxies = config.Proxies || config.ZoneRoundTrip > 0
	c := &Cluster{Config: config, Dir: dir, password: rand.Text()}
	c.network.changed, c.network.delayOn = make(chan struct{}), c.delayOn
	err = errors.Join(c.claimAddresses(),
		os.WriteFile(filepath.Join(dir, "secret"), []byte(rand.Text()+rand.Text()), 0o600),
		os.WriteFile(filepath.Join(dir, "password"), []byte(c.password), 0o600))
	if err == nil && config.TLS {
		err = c.writeCertificate()
	}
	if err == nil && config.OwnCores > 0 {
		err = c.setCoresApart()
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// claimAddresses draws a block of loopback addresses, and keeps other labs off it by listening there.
func (c *Cluster) claimAddresses() (err error) {
	for range 20 {
		c.net = [2]int{1 + mathrand.IntN(254), netsPerBlock * mathrand.IntN(256/netsPerBlock)}
		var claim net.Listener
		if claim, err = net.Listen("tcp", fmt.Sprint(c.ip(0), ":", claimPort)); err == nil {
			c.network.track(claim, route{})
			break
		}
	}
	return err
}

// Form starts the nodes, bootstraps the cluster and waits until every node is ready.
func (c *Cluster) Form(ctx context.Context) error {
	if err := c.Found(ctx); err != nil {
		return err
	}
	nodes := c.Nodes()
	for _, n := range nodes {
		if err := c.retry(ctx, func() error { return n.API().Ready(ctx) }); err != nil {
			return fmt.Errorf("%s did not become ready: %w", n.Name, err)
		}
	}
	return c.retry(ctx, func() error {
		status, err := nodes[0].API().Status(ctx)
		if err == nil && (!status.Converged || status.Live() != len(nodes)) {
			err = fmt.Errorf("the new cluster has not settled: %v", status)
		}
		return err
	})
}

// Found starts the nodes, and returns as soon as `drover init` has.
func (c *Cluster) Found(ctx context.Context) error {
	for i := range c.Config.Nodes {
		if _, err := c.Add(fmt.Sprint("r", i%c.Racks+1)); err != nil {
			return err
		}
	}
	return c.retry(ctx, func() error {
		return c.run(ctx, "init", "--at", c.Nodes()[0].address(peerPort), "--user", user,
			"--secret-file", filepath.Join(c.Dir, "secret"), "--password-file", filepath.Join(c.Dir, "password"))
	})
}

func (c *Cluster) retry(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(formPatience); ; time.Sleep(100 * time.Millisecond) {
		err := try()
		if crashes := c.Crashes(); len(crashes) > 0 {
			return errors.New(crashes[0].String())
		}
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// Add starts one more node. It must not be called concurrently.
func (c *Cluster) Add(rack string) (*Node, error) {
	n, err := c.Prepare(fmt.Sprint("n", len(c.Nodes())+1), rack)
	if err != nil {
		return nil, err
	}
	return n, n.Start()
}

// Prepare gives a node the next address, and does not start it. It must not be called concurrently.
func (c *Cluster) Prepare(name, rack string) (*Node, error) {
	n := &Node{Name: name, cluster: c, ip: c.ip(len(c.Nodes()))}
	n.Zone, n.Rack = c.siteOf(rack)
	if c.Proxies {
		if err := c.network.serve(n.ip); err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	c.nodes = append(c.nodes, n)
	c.mu.Unlock()
	return n, nil
}

func (c *Cluster) ip(i int) string {
	return fmt.Sprintf("127.%d.%d.%d", c.net[0], c.net[1]+i/nodesPerNet, 1+i%nodesPerNet)
}

func (c *Cluster) advertised(ip string) string {
	if c.Proxies {
		return fmt.Sprint(ip, ":", proxyPort)
	}
	return fmt.Sprint(ip, ":", peerPort)
}

func (c *Cluster) seeds() string {
	var seeds []string
	for i := range min(c.Config.Nodes, seedsMax) {
		seeds = append(seeds, c.advertised(c.ip(i)))
	}
	return strings.Join(seeds, ",")
}

// Nodes lists every node ever added.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Where lists the nodes that satisfy keep.
func (c *Cluster) Where(keep func(*Node) bool) []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return !keep(n) })
}

// Names returns the names of some nodes.
func Names(nodes []*Node) []string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

// Crashes lists the nodes that exited unbidden.
func (c *Cluster) Crashes() []history.Violation {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.crashes)
}

// Command prepares a drover command, addressed to a node unless via is nil.
func (c *Cluster) Command(ctx context.Context, via *Node, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.Binary, args...)
	// Every DROVER_ variable is a flag, and the caller's are meant for some other cluster.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "DROVER_") })
	// Drains under faults must go ahead on whatever racks are left. A variable, unlike
	// the flag, does no harm to a drover from before it existed.
	cmd.Env = append(cmd.Env, "DROVER_ALLOW_SHARED_RACKS=true")
	if via != nil {
		cmd.Env = append(cmd.Env, "DROVER_URL="+via.API().URL)
	}
	if via != nil && c.TLS {
		cmd.Env = append(cmd.Env, "DROVER_CA_FILE="+c.certificatePath())
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

func (c *Cluster) run(ctx context.Context, args ...string) error {
	_, err := Output(c.Command(ctx, nil, args...))
	return err
}

// Output runs a command. An error wraps *exec.ExitError and includes its complaint.
func Output(cmd *exec.Cmd) ([]byte, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		complaint := bytes.TrimSpace(stderr.Bytes())
		err = fmt.Errorf("drover %s: %w: %s", cmd.Args[1], err, complaint[max(0, len(complaint)-500):])
	}
	return out, err
}

// Inventory asks one node for the metadata, and each reachable node for its own copies.
func (c *Cluster) Inventory(ctx context.Context, via *Node, reachable []*Node) (*history.Inventory, error) {
	inv := &history.Inventory{Copies: min(3, len(c.Nodes())), Zones: map[string]string{}, Racks: map[string]string{}, Replicas: map[string][]history.Replica{}}
	for _, n := range c.Nodes() {
		inv.Zones[n.Name], inv.Racks[n.Name] = n.Zone, n.Rack
	}
	var group errgroup.Group
	var mu sync.Mutex
	group.SetLimit(64)
	group.Go(func() (err error) {
		inv.Queues, err = via.API().Queues(ctx)
		return err
	})
	for _, n := range reachable {
		group.Go(func() error {
			replicas, err := n.API().Replicas(ctx)
			mu.Lock()
			defer mu.Unlock()
			inv.Replicas[n.Name] = replicas
			return err
		})
	}
	return inv, group.Wait()
}

// Inspect stops a drained node, and asks `drover inspect` what is left on its disk.
func (c *Cluster) Inspect(ctx context.Context, n *Node) ([]history.Violation, error) {
	n.Kill()
	out, err := Output(c.Command(ctx, nil, "inspect", n.DataDir(), "--json"))
	if err != nil {
		return nil, err
	}
	replicas, err := observe.ParseReplicas(out)
	if err != nil || len(replicas) == 0 {
		return nil, err
	}
	return []history.Violation{history.Violationf(history.Leftover, n.Name,
		"drover inspect shows %d copies, such as %s", len(replicas), replicas[0].Queue)}, nil
}

// marksDir is on a tmpfs, since a node keeps no mark elsewhere. The nodes make it.
func (c *Cluster) marksDir() string { return filepath.Join("/dev/shm", filepath.Base(c.Dir)+"-marks") }

// Stop kills every node and proxy, and removes the nodes' marks.
func (c *Cluster) Stop() {
	var stopping sync.WaitGroup
	for _, n := range c.Nodes() {
		stopping.Go(n.Kill)
	}
	stopping.Wait()
	c.network.close()
	_ = os.RemoveAll(c.marksDir()) // A few bytes, which the next reboot removes otherwise.
}

// Close stops the cluster and removes its directory.
func (c *Cluster) Close() error {
	c.Stop()
	for _, n := range c.Nodes() {
		if c.Cgroup != "" {
			os.Remove(n.cgroup())
		}
	}
	return os.RemoveAll(c.Dir)
}
