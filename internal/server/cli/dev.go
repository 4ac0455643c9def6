package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/control/meta"
)

const (
	devStartPatience    = time.Minute
	devConvergePatience = 15 * time.Second
	// devStopPatience is short: when all nodes stop, there is nobody to hand over to.
	devStopPatience = 2 * time.Second
)

// devCluster is a local cluster of child processes.
type devCluster struct {
	markDir string // empty for the default
	Program
	nodes, racks, zones          int
	dir                          string
	amqpPort, httpPort, peerPort int
	mqttPort                     int // zero is none

	running sync.WaitGroup
	exits   chan devExit // has room for every node
}

type devExit struct {
	node int
	err  error
}

func (p Program) dev() *cobra.Command {
	d := &devCluster{Program: p}
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster to try things on",
		Long: `Run a local cluster, one process a node, on loopback only, with the login guest/guest.
Kill a node to see what happens: the others go on. They all stop with this command.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Another MQTT broker on this machine must not stop a cluster of which nobody has asked for MQTT.
			if err := d.checkPortsFrom("--mqtt-port", d.mqttPort); err != nil && !cmd.Flags().Changed("mqtt-port") {
				fmt.Fprintf(d.Stderr, "MQTT is off: %v\n", err)
				d.mqttPort = 0
			}
			return d.run(cmd.Context())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.IntVar(&d.nodes, "nodes", 3, "how many nodes")
	f.IntVar(&d.racks, "racks", 3, "how many racks to spread them over")
	f.IntVar(&d.zones, "zones", 0, "how many zones to spread the racks over")
	f.StringVar(&d.dir, "dir", "", "a `DIR` that keeps data and logs between runs (default: a temporary one)")
	f.IntVar(&d.amqpPort, "amqp-port", 5672, "the first node's AMQP port; the others count up from it")
	f.IntVar(&d.httpPort, "http-port", 15672, "likewise for HTTP")
	f.IntVar(&d.peerPort, "peer-port", 7672, "likewise for peers")
	f.IntVar(&d.mqttPort, "mqtt-port", 1883, "likewise for MQTT; 0 turns it off")
	return cmd
}

func (d *devCluster) run(ctx context.Context) (err error) {
	if d.nodes < 1 || d.nodes > 1000 || d.racks < 1 || d.zones < 0 || d.zones > d.racks {
		return exitf(exitUsage, "--nodes must be from 1 to 1000, --racks at least 1, and --zones from 0 to --racks")
	}
	if err := d.checkPorts(); err != nil {
		return err
	}
	if d.dir == "" {
		if d.dir, err = os.MkdirTemp("", "drover-dev-"); err != nil {
			return err
		}
		defer os.RemoveAll(d.dir)
		// Marks would outlive the disks that they describe. Without /dev/shm there are none.
		if d.markDir, err = os.MkdirTemp("/dev/shm", "drover-dev-"); err == nil {
			defer os.RemoveAll(d.markDir)
		}
	}
	secret, err := d.secret()
	if err != nil {
		return err
	}
	children, stop := context.WithCancel(ctx)
	defer d.running.Wait()
	defer stop()
	d.exits = make(chan devExit, d.nodes)
	pids := make([]int, d.nodes)
	for i := range pids {
		if pids[i], err = d.start(children, i); err != nil {
			return err
		}
	}
	if err := d.awaitStart(children, secret); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	d.announce(pids, d.awaitConvergence(ctx))
	return d.watch(ctx)
}

func loopbackAddr(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func (d *devCluster) name(i int) string    { return fmt.Sprintf("n%d", i+1) }
func (d *devCluster) logPath(i int) string { return filepath.Join(d.dir, d.name(i)+".log") }
func (d *devCluster) secretPath() string   { return filepath.Join(d.dir, "secret") }

func (d *devCluster) checkPorts() error {
	return cmp.Or(d.checkPortsFrom("--amqp-port", d.amqpPort), d.checkPortsFrom("--http-port", d.httpPort),
		d.checkPortsFrom("--peer-port", d.peerPort), d.checkPortsFrom("--mqtt-port", d.mqttPort))
}

func (d *devCluster) checkPortsFrom(flag string, first int) error {
	for i := 0; i < d.nodes && first != 0; i++ {
		l, err := net.Listen("tcp", loopbackAddr(first+i))
		if err != nil {
			return fmt.Errorf("%w. Is another broker running? Stop it, or choose another %s", err, flag)
		}
		l.Close()
	}
	return nil
}

// mqttAddr is empty if MQTT is off.
func (d *devCluster) mqttAddr(i int) string {
	if d.mqttPort == 0 {
		return ""
	}
	return loopbackAddr(d.mqttPort + i)
}

// secret returns the directory's secret, which its first use makes.
func (d *devCluster) secret() ([]byte, error) {
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return nil, err
	}
	if _, err := os.Stat(d.secretPath()); errors.Is(err, fs.ErrNotExist) {
		if err := os.WriteFile(d.secretPath(), []byte(rand.Text()+"\n"), 0o600); err != nil {
			return nil, err
		}
	}
	return readSecret(d.secretPath())
}

// start runs a node until ctx ends or this process dies, and returns its pid.
func (d *devCluster) start(ctx context.Context, i int) (int, error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	log, err := os.OpenFile(d.logPath(i), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	var seeds []string
	for seed := range min(d.nodes, 5) {
		seeds = append(seeds, loopbackAddr(d.peerPort+seed))
	}
	child := exec.CommandContext(ctx, self, "serve", "--stop-with-stdin", "--mark-dir", d.markDir, "--anchor-dir", filepath.Join(d.dir, "anchors"),
		"--name", d.name(i), "--zone", d.site(i).Zone, "--rack", d.site(i).Rack, "--data", filepath.Join(d.dir, d.name(i)),
		"--secret-file", d.secretPath(), "--join", strings.Join(seeds, ","), "--anonymous-user", "guest",
		"--amqp", loopbackAddr(d.amqpPort+i), "--http", loopbackAddr(d.httpPort+i), "--mqtt", d.mqttAddr(i),
		"--peer", loopbackAddr(d.peerPort+i), "--advertise", loopbackAddr(d.peerPort+i))
	// Settings meant for a real node could open a port beyond loopback.
	child.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "DROVER_") })
	child.Stdout, child.Stderr = log, log
	lifeline, err := child.StdinPipe()
	if err != nil {
		return 0, err
	}
	child.Cancel, child.WaitDelay = lifeline.Close, devStopPatience
	if err := child.Start(); err != nil {
		return 0, err
	}
	d.running.Go(func() { d.exits <- devExit{i, child.Wait()} })
	return child.Process.Pid, nil
}

// awaitStart bootstraps the cluster and waits for every node to join, unless one dies first.
func (d *devCluster) awaitStart(ctx context.Context, secret []byte) error {
	ctx, cancel := context.WithTimeout(ctx, devStartPatience)
	defer cancel()
	joined := make(chan error, 1)
	go func() {
		_, err := d.bootstrap(ctx, devStartPatience, loopbackAddr(d.peerPort), secret, "guest", "guest")
		for i := 0; i < d.nodes && err == nil; i++ {
			for !d.started(ctx, i) && err == nil {
				if !sleep(ctx, 50*time.Millisecond) {
					err = fmt.Errorf("%s did not become ready. Its log ends:\n%s", d.name(i), tail(d.logPath(i)))
				}
			}
		}
		joined <- err
	}()
	select {
	case err := <-joined:
		return err
	case e := <-d.exits:
		return fmt.Errorf("%s stopped while starting. Its log ends:\n%s", d.name(e.node), tail(d.logPath(e.node)))
	}
}

// started reports whether a node is ready, or was taken out of service in an
// earlier run and so never will be.
func (d *devCluster) started(ctx context.Context, i int) bool {
	c, err := d.client(i)
	if err != nil {
		return false
	}
	defer c.http.CloseIdleConnections()
	if c.call(ctx, http.MethodGet, "/readyz", nil, nil) == nil {
		return true
	}
	status, err := c.briefStatus(ctx)
	if err != nil {
		return false
	}
	n, ok := nodeNamed(status, d.name(i))
	return ok && (n.State != stateActive || n.Maintenance)
}

func (d *devCluster) client(i int) (*client, error) {
	return newClient("http://guest:guest@"+loopbackAddr(d.httpPort+i), "")
}

// awaitConvergence reports whether the copies have reached their nodes. Those of a new cluster do at once.
// An earlier run may have left a long or blocked drain, so the wait is bounded.
func (d *devCluster) awaitConvergence(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, devConvergePatience)
	defer cancel()
	c, err := d.client(0)
	if err != nil {
		return false
	}
	defer c.http.CloseIdleConnections()
	for {
		if status, err := c.briefStatus(ctx); err == nil && status.Converged {
			return true
		}
		if !sleep(ctx, 50*time.Millisecond) {
			return false
		}
	}
}

func (d *devCluster) announce(pids []int, converged bool) {
	state := "ready"
	if !converged {
		state = "ready for clients, but has not converged: see `drover status`"
	}
	t := newTable(d.Stdout, "NODE", rackHeading(d.zones > 0), "AMQP", "HTTP", "PID")
	for i, pid := range pids {
		t.row(d.name(i), d.site(i), loopbackAddr(d.amqpPort+i), loopbackAddr(d.httpPort+i), fmt.Sprint(pid))
	}
	t.end()
	fmt.Fprintf(d.Stdout, `
The cluster is %s. Its data and logs are in %s. Ctrl-C stops it.

  clients    amqp://guest:guest@%s/
  console    http://%s/
  commands   export DROVER_URL=http://guest:guest@%[4]s; drover status
`, state, d.dir, loopbackAddr(d.amqpPort), loopbackAddr(d.httpPort))
	if d.mqttPort != 0 {
		fmt.Fprintf(d.Stdout, "  devices    mqtt://guest:guest@%s\n", d.mqttAddr(0))
	}
}

func (d *devCluster) watch(ctx context.Context) error {
	for range d.nodes {
		select {
		case <-ctx.Done():
			return nil
		case e := <-d.exits:
			// An interrupt from the terminal reaches the children too, perhaps first.
			if !sleep(ctx, 100*time.Millisecond) {
				return nil
			}
			how := "it was asked to"
			if e.err != nil {
				how = e.err.Error()
			}
			fmt.Fprintf(d.Stderr, "%s has stopped (%s). Its log is %s\n", d.name(e.node), how, d.logPath(e.node))
		}
	}
	return errors.New("every node has stopped")
}

// tail returns the last lines of a log.
func tail(path string) string {
	const tailBytes = 2000
	f, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	_, _ = f.Seek(-tailBytes, io.SeekEnd) // It fails on a shorter file, which is then read whole.
	text, _ := io.ReadAll(io.LimitReader(f, tailBytes))
	return strings.TrimSpace(string(text))
}

// site deals the nodes in turn to the racks, and those to the zones.
func (d *devCluster) site(i int) meta.Site {
	site := meta.Site{Rack: fmt.Sprint("r", i%d.racks+1)}
	if d.zones > 0 {
		site.Zone = fmt.Sprint("z", i%d.racks%d.zones+1)
	}
	return site
}
