package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/auth/oauth"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/frontend/device"
	"github.com/drover-mq/drover/internal/net/proxy"
	"github.com/drover-mq/drover/internal/server/admin/web"
	"github.com/drover-mq/drover/internal/server/node"
	"github.com/drover-mq/drover/internal/server/salvage"
)

func (p Program) serve() *cobra.Command {
	var (
		cfg                                                       node.Config
		secretFile, logLevel, logFormat, memoryLimit, messageSize string
		certLogin, oauthSettings                                  string
		amqpProxies, httpProxies, mqttProxies                     []string
		stopWithStdin                                             bool
	)
	cmd := &cobra.Command{
		Use:   "serve --name NAME [--zone ZONE] --rack RACK --data DIR --secret-file FILE --join HOST:PORT[,...]",
		Short: "Run a node",
		Long: `Run a node. The same line serves for its first start, a restart, and a start on an empty disk.
A new cluster waits for "drover init". A node that joins takes its share of copies unasked.
On SIGTERM or an interrupt it hands over its leaders and clients, then stops.
On SIGHUP it reads its certificates and its secret again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Rack == "" && cfg.Zone != "" {
				_ = cmd.Flags().Set("rack", cfg.Zone) // Any text is a valid string.
			}
			if err := require(cmd, "name", "rack", "data", "secret-file", "join"); err != nil {
				return err
			}
			if err := checkNodeConfig(cfg); err != nil {
				return err
			}
			if cfg.CertificateName, err = parseCertLogin(certLogin, cfg.ClientCA); err != nil {
				return err
			}
			if oauthSettings != "" {
				if cfg.OAuth, err = oauth.ReadSettings(oauthSettings); err != nil {
					return exitf(exitUsage, "--oauth-settings: %v", err)
				}
			}
			log, err := openLog(p.Stderr, logLevel, logFormat)
			if err != nil {
				return err
			}
			defer log.Flush()
			cmd.SetErr(log) // A stalled reader must not keep a node that has failed from ending.
			cfg.Log, cfg.DroppedLines = log.Logger(), log.Dropped
			if cfg.MemoryBytes, err = parseMemoryLimit(memoryLimit); err != nil {
				return err
			}
			if cfg.MessageBytes, err = parseMessageSize(messageSize); err != nil {
				return err
			}
			if cfg.AMQPProxies, err = proxy.ParseTrusted(amqpProxies); err != nil {
				return exitf(exitUsage, "--amqp-proxies: %v", err)
			}
			if cfg.HTTPProxies, err = proxy.ParseTrusted(httpProxies); err != nil {
				return exitf(exitUsage, "--http-proxies: %v", err)
			}
			if cfg.MQTT.Proxies, err = proxy.ParseTrusted(mqttProxies); err != nil {
				return exitf(exitUsage, "--mqtt-proxies: %v", err)
			}
			cfg.ReadSecrets = func() (node.Secrets, error) { return readSecrets(secretFile) }
			if _, err := cfg.ReadSecrets(); err != nil {
				return err
			}
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			if stopWithStdin {
				go func() {
					_, _ = io.Copy(io.Discard, p.Stdin)
					stop()
				}()
			}
			return p.Serve(ctx, cfg)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.Name, "name", "", "this node's `NAME`, unique in the cluster")
	f.StringVar(&cfg.Rack, "rack", "", "the `RACK` that it fails with; copies are spread over racks (default: its --zone)")
	f.StringVar(&cfg.Zone, "zone", "", "the `ZONE` that its rack is in; copies are spread over zones first")
	f.StringVar(&cfg.DataDir, "data", "", "its data `DIR`, made if missing")
	f.StringVar(&secretFile, "secret-file", "", "a `FILE` with the secret that all nodes share; during a rotation, FILE.other has a second")
	f.StringSliceVar(&cfg.Join, "join", nil, "some nodes' peer addresses, as `HOST:PORT,...`; may include itself, and dead nodes once the cluster has three voters")
	f.StringVar(&cfg.AMQP, "amqp", ":5672", "the `ADDRESS` for AMQP clients")
	f.StringVar(&cfg.HTTP, "http", ":15672", "the `ADDRESS` for the API, console and metrics")
	f.StringVar(&cfg.Peer, "peer", ":7672", "the `ADDRESS` for other nodes")
	f.StringVar(&cfg.Advertise, "advertise", "", "the `HOST:PORT` at which other nodes reach --peer")
	// TLS hides clients' passwords and messages from the network. It is off because it needs a certificate that only the operator can supply.
	// Turn it on, with --tls-cert for HTTP, wherever the network is not trusted. Its cost in throughput was not measured. See
	// journal/hostile-check.md.
	f.StringVar(&cfg.AMQPTLS, "amqp-tls", "", "an `ADDRESS` for AMQP over TLS, such as :5671")
	// These let devices and browsers connect. They are off so that an upgrade opens no port. Turn one on if you have such clients. A node
	// with any of them asks the metadata one question a second, and has no other cost. See journal/mqtt.md.
	f.StringVar(&cfg.MQTT.TCP, "mqtt", "", "an `ADDRESS` for MQTT clients, such as :1883")
	f.StringVar(&cfg.MQTT.TLS, "mqtt-tls", "", "an `ADDRESS` for MQTT over TLS, such as :8883")
	f.StringVar(&cfg.MQTT.WebSocket, "mqtt-ws", "", "an `ADDRESS` for MQTT over WebSocket, such as :15675")
	f.StringVar(&cfg.MQTT.SecureWebSocket, "mqtt-wss", "", "an `ADDRESS` for MQTT over WebSocket with TLS, such as :15676")
	f.DurationVar(&cfg.MQTT.SessionExpiry, "mqtt-session-expiry", device.DefaultSessionExpiry, "how long a new persistent MQTT session and its messages outlast its last connection (0 is for ever)")
	f.StringVar(&cfg.TLSCert, "tls-cert", "", "a PEM certificate `FILE` for --amqp-tls, --mqtt-tls, --mqtt-wss and --http")
	f.StringVar(&cfg.TLSKey, "tls-key", "", "the PEM `FILE` with its key")
	// With authorities, clients' certificates are verified. It is off because only the operator knows whom to trust. Turn it on for either of
	// the next two flags. There is no measured gain. See journal/clients-own-suites.md.
	f.StringVar(&cfg.ClientCA, "tls-client-ca", "", "a PEM `FILE` of the authorities that may sign the certificates of AMQP and MQTT clients")
	// This keeps strangers from reaching the login over TLS. It is off because most clients have no certificate. Turn it on once all have
	// one. The gain was not measured. See journal/clients-own-suites.md.
	f.BoolVar(&cfg.RequireClientCert, "tls-require-client-cert", false, "refuse AMQP and MQTT clients over TLS that show no certificate")
	// This spares clients a password. It is off because an authority that was meant only to admit connections could then sign for the
	// administrator. Turn it on if the authorities may speak for every user. The gain was not measured. See journal/clients-own-suites.md.
	f.StringVar(&certLogin, "cert-login", "", "let clients log in by certificate (SASL EXTERNAL), as the user named in this `FIELD`: dn, cn, san-dns, san-email or san-uri")
	// This admits clients that send no credentials. It is off because whoever reaches the port gets that user's rights. Turn it on only on a
	// trusted network, for a user with few rights. The gain was not measured. See journal/clients-own-suites.md.
	f.StringVar(&cfg.AnonymousUser, "anonymous-user", "", "let AMQP and MQTT clients log in without credentials (SASL ANONYMOUS), as this `USER`")
	// This lets applications and people log in with a provider's tokens, so that they need no password here. It is off because only the
	// operator can name a provider. Turn it on if there is one. See journal/single-sign-on.md.
	f.StringVar(&oauthSettings, "oauth-settings", "", "accept OAuth 2 tokens, by the auth_oauth2 settings in this `FILE`, which has the format of rabbitmq.conf")
	// With these two lists a node sees each client's own address. Without them a balancer's clients share a guesser's pace: their logins as
	// that user take 1 s, and up to 21 s behind a thousand guessers. They are empty because a listed address can claim to be anybody, and is
	// refused without the header. List the balancers that send one. See journal/logins.md and journal/bugs/passwords-guessed-quickly.md.
	f.StringSliceVar(&amqpProxies, "amqp-proxies", nil, "load balancers, as `IP[/BITS],...`, whose AMQP connections begin with a PROXY header")
	f.StringSliceVar(&mqttProxies, "mqtt-proxies", nil, "load balancers, as `IP[/BITS],...`, whose MQTT connections begin with a PROXY header")
	f.StringSliceVar(&httpProxies, "http-proxies", nil, "load balancers, as `IP[/BITS],...`, whose HTTP connections begin with a PROXY header")
	f.StringVar(&cfg.Product, "product-name", "Drover", "the `NAME` that AMQP clients are told; some behave differently for RabbitMQ")
	f.StringVar(&memoryLimit, "memory-limit", "", "the most memory that the node may use, as a `SIZE` such as 4GiB (default: the cgroup's, else the machine's)")
	f.StringVar(&messageSize, "max-message-size", "16MiB", "the largest message body that clients may send, as a `SIZE` of up to 128MiB")
	f.DurationVar(&cfg.RepairAfter, "repair-after", time.Minute, "how long a node may stay dead before its copies are replaced")
	// Naming a directory also turns receipts on. node.anchorDir says why they are off by default.
	f.StringVar(&cfg.AnchorDir, "anchor-dir", "", "a `DIR` that outlasts a reboot and is never restored with --data, by which an old copy of the metadata is noticed (default /var/tmp/drover-UID). Name one only if no snapshot of the machine holds it: a blackout then waits for no node that was dead already")
	f.StringVar(&cfg.MarkDir, "mark-dir", "", "a `DIR` on a tmpfs that outlives this process, where it notes how far its disk is synced (default /dev/shm/drover-UID)")
	// This lets queues resume after a power cut without the nodes that stay away. Otherwise they wait for those, or for an operator. The gain
	// was not measured with this flag: the wait that it ends has no bound. It is off because a restored disk then loses confirmed messages
	// without a word; a 30 s timer with the same flaw lost 1,000 of 1,120. Turn it on only if no disk is ever restored from a snapshot or a
	// backup. See journal/rejoining.md.
	f.BoolVar(&cfg.TrustDisks, "trust-disks-never-roll-back", false, "after a power cut, do not wait for silent nodes; a disk that is restored from a snapshot can then lose confirmed messages")
	f.IntVar(&cfg.Neighbours, "neighbours", 0, "about how many nodes each node shares queues with (0 lets Drover choose)")
	f.IntVar(&cfg.Cells, "cells", 0, "how many event loops to run; of several, the first has only the metadata (0 lets Drover choose, by the cores)")
	f.IntVar(&cfg.MovesMax, "moves-max", steward.DefaultMovesMax, "how many moves this node leads at once, at most")
	f.Var(rateFlag{&cfg.ScrubRate}, "scrub-rate", "the `RATE` at which the node reads its files to find damage (default 8MiB/s)")
	f.StringVar(&logLevel, "log-level", "info", "the least `LEVEL` to log: debug, info, warn or error")
	f.StringVar(&logFormat, "log-format", "text", "the log's `FORMAT`: text or json")
	// This leaves no node behind when its parent is killed: a pipe closes however its holder dies, and on every operating system.
	// It is off because a service's standard input is empty, so the node would stop at once. Turn it on where a program starts
	// nodes, as `drover dev` does. The gain was not measured. See journal/operator-surface.md.
	f.BoolVar(&stopWithStdin, "stop-with-stdin", false, "stop when standard input closes, so as not to outlive a parent")
	return cmd
}

func parseCertLogin(field, clientCA string) (auth.NameSource, error) {
	if field == "" {
		return nil, nil
	}
	if clientCA == "" {
		return nil, exitf(exitUsage, "--cert-login needs --tls-client-ca")
	}
	source, err := auth.ParseNameSource(field)
	if err != nil {
		return nil, exitf(exitUsage, "--cert-login: %v", err)
	}
	return source, nil
}

// sessionExpiryMax is ten years, the most that a queue takes for x-expires.
const sessionExpiryMax = 10 * 365 * 24 * time.Hour

// memoryBytesMin is room for the log's cache and a few of the largest messages on their way.
const memoryBytesMin = 256 << 20

func parseMemoryLimit(text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	size, err := humanize.ParseBytes(text)
	if err != nil || size < memoryBytesMin || size > math.MaxInt64 {
		return 0, exitf(exitUsage, "--memory-limit is a size of at least 256MiB, such as 4GiB; not %q", text)
	}
	return int64(size), nil
}

// messageBytesMax is RabbitMQ 3's default.
const messageBytesMax = 128 << 20

func parseMessageSize(text string) (int64, error) {
	size, err := humanize.ParseBytes(text)
	if err != nil || size == 0 || size > messageBytesMax {
		return 0, exitf(exitUsage, "--max-message-size is a size of up to 128MiB; not %q", text)
	}
	return int64(size), nil
}

// readSecrets reads a node's secret and, if there is one beside it, the other that it accepts.
func readSecrets(path string) (s node.Secrets, err error) {
	if s.Own, err = readSecret(path); err != nil {
		return s, err
	}
	other := path + ".other"
	if s.Other, err = readSecret(other); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	for _, path := range []string{other, path} {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Mode()&0o004 != 0 {
			s.Exposed = path
		}
	}
	return s, nil
}

func checkNodeConfig(cfg node.Config) error {
	for _, addr := range cfg.Join {
		if err := checkAddress("--join", addr, "7672"); err != nil {
			return err
		}
	}
	for _, a := range []struct{ flag, addr, port string }{
		{"--amqp", cfg.AMQP, "5672"}, {"--amqp-tls", cfg.AMQPTLS, "5671"}, {"--http", cfg.HTTP, "15672"},
		{"--mqtt", cfg.MQTT.TCP, "1883"}, {"--mqtt-tls", cfg.MQTT.TLS, "8883"}, {"--mqtt-ws", cfg.MQTT.WebSocket, "15675"}, {"--mqtt-wss", cfg.MQTT.SecureWebSocket, "15676"},
		{"--peer", cfg.Peer, "7672"}, {"--advertise", cfg.Advertise, "7672"},
	} {
		if err := checkAddress(a.flag, a.addr, a.port); a.addr != "" && err != nil {
			return err
		}
	}
	switch {
	case (cfg.TLSCert == "") != (cfg.TLSKey == ""):
		return exitf(exitUsage, "give both --tls-cert and --tls-key, or neither")
	case cfg.AMQPTLS != "" && cfg.TLSCert == "":
		return exitf(exitUsage, "--amqp-tls needs --tls-cert and --tls-key")
	case cfg.MQTT.TLS+cfg.MQTT.SecureWebSocket != "" && cfg.TLSCert == "":
		return exitf(exitUsage, "--mqtt-tls and --mqtt-wss need --tls-cert and --tls-key")
	case cfg.ClientCA != "" && cfg.AMQPTLS+cfg.MQTT.TLS+cfg.MQTT.SecureWebSocket == "":
		return exitf(exitUsage, "--tls-client-ca needs --amqp-tls, --mqtt-tls or --mqtt-wss")
	case cfg.MQTT.SessionExpiry != 0 && (cfg.MQTT.SessionExpiry < time.Second || cfg.MQTT.SessionExpiry > sessionExpiryMax):
		return exitf(exitUsage, "--mqtt-session-expiry must be from 1s to %v, or 0 for never", sessionExpiryMax)
	case cfg.RequireClientCert && cfg.ClientCA == "":
		return exitf(exitUsage, "--tls-require-client-cert needs --tls-client-ca")
	case cfg.RepairAfter <= 0:
		return exitf(exitUsage, "--repair-after must be positive, such as 60s")
	case cfg.Cells < 0 || cfg.Cells > node.CellsMax:
		return exitf(exitUsage, "--cells must be from 1 to %d, or 0 to let Drover choose", node.CellsMax)
	case min(cfg.Neighbours, cfg.MovesMax) < 0:
		return exitf(exitUsage, "--neighbours and --moves-max must not be negative")
	}
	return nil
}

func checkAddress(flag, addr, usualPort string) error {
	_, port, _ := net.SplitHostPort(addr)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return exitf(exitUsage, "%s wants HOST:PORT, not %q. The usual port is %s", flag, addr, usualPort)
	}
	return nil
}

func (p Program) initCluster() *cobra.Command {
	var at, secretFile, user, passwordFile string
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "init --at HOST:PEERPORT --secret-file FILE --user NAME --password-file FILE",
		Short: "Bootstrap a cluster, once",
		Long: `Bootstrap a cluster at a running node, with its first administrator, who has full access to the vhost "/".
Repeating it changes nothing. Every node in that node's --join must be running, to confirm that there is no cluster yet.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := require(cmd, "at", "secret-file", "user", "password-file"); err != nil {
				return err
			}
			if err := checkAddress("--at", at, "7672"); err != nil {
				return err
			}
			secret, err := readSecret(secretFile)
			if err != nil {
				return err
			}
			password, err := readPassword(passwordFile, p.Stdin)
			if err != nil {
				return err
			}
			bootstrapped, err := p.bootstrap(cmd.Context(), wait, at, secret, user, password)
			if err != nil {
				return err
			}
			if bootstrapped {
				fmt.Fprintf(p.Stdout, "Bootstrapped a cluster at %s, with the administrator %q. Nodes that are not in its --join follow within seconds: wait until `drover status` lists them all.\n", at, user)
			} else {
				fmt.Fprintf(p.Stdout, "The node at %s already belongs to a cluster. Nothing was changed.\n", at)
			}
			return nil
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&at, "at", "", "a node's peer address, as `HOST:PORT`")
	f.StringVar(&secretFile, "secret-file", "", "a `FILE` with the secret that all nodes share")
	f.StringVar(&user, "user", "", "the first administrator's `NAME`")
	f.StringVar(&passwordFile, "password-file", "", "a `FILE` with that user's password, or - for standard input")
	f.DurationVar(&wait, "wait", 10*time.Second, "how long to keep trying a node that is still starting")
	return cmd
}

// bootstrap calls Init, and tries again while nobody listens, since scripts run it
// right after starting the node.
func (p Program) bootstrap(ctx context.Context, wait time.Duration, at string, secret []byte, user, password string) (bool, error) {
	for deadline := time.Now().Add(wait); ; {
		call, cancel := context.WithTimeout(ctx, callPatience)
		bootstrapped, err := p.Init(call, at, secret, user, password)
		late := errors.Is(call.Err(), context.DeadlineExceeded)
		cancel()
		if err == nil {
			return bootstrapped, nil
		}
		if late {
			return false, fmt.Errorf("the node at %s did not answer within %v, and may be frozen. Repeat the command at that node once it runs", at, callPatience)
		}
		if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "dial" {
			return false, fmt.Errorf("%w. Check that --at is the node's --peer address, and that both have the same --secret-file", err)
		}
		if time.Now().After(deadline) || !sleep(ctx, 50*time.Millisecond) {
			return false, fmt.Errorf("no node answers at %s (%w). Start `drover serve` there first; --at takes its --peer address", at, err)
		}
	}
}

func (p Program) inspect() *cobra.Command {
	var asJSON bool
	var salvagePath string
	var filter salvage.Filter
	cmd := &cobra.Command{
		Use:   "inspect DIR",
		Short: "List the copies in a stopped node's data directory or a set-aside one, or salvage their messages",
		Args:  exactly("DIR"),
		RunE: func(_ *cobra.Command, args []string) error {
			if salvagePath != "" {
				return p.salvageTo(salvagePath, args[0], filter, asJSON)
			}
			doc, err := p.Inspect(args[0])
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%w. Give the directory that the node had as --data. If that has lost its log, --salvage may still find messages", err)
			} else if err != nil {
				return err
			}
			doc.Replicas = web.List(doc.Replicas)
			if asJSON {
				return printJSON(p.Stdout, doc)
			}
			t := newTable(p.Stdout, "VHOST", "QUEUE", "ROLE", "VOTERS", "APPLIED")
			for _, r := range doc.Replicas {
				t.row(r.VHost, r.Queue, r.Role, r.Voters, r.Applied)
			}
			t.end()
			fmt.Fprintf(p.Stdout, "%s in %s.\n", count(len(doc.Replicas), "copy", "copies"), args[0])
			return nil
		},
	}
	// This gives scripts the API's own keys. It is off because people read tables more easily. Turn it on in scripts. The gain was not
	// measured. See journal/operator-surface.md.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the same document as /v1/replicas")
	cmd.Flags().StringVar(&salvagePath, "salvage", "", "write every message that can be read to this new `FILE`")
	cmd.Flags().StringVar(&filter.VHost, "vhost", "", "salvage only the queues in this `VHOST`")
	cmd.Flags().StringVar(&filter.Queue, "queue", "", "salvage only the `QUEUE` of this name")
	return cmd
}
