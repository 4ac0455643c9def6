package node

import (
	"fmt"
	"net/netip"
	"syscall"
)

// descriptorPlan divides the process's file descriptors, so that no crowd on any port can take those that the log needs.
// Half are for AMQP connections, and a quarter for strangers. The rest is for files, peers and users' HTTP requests.
type descriptorPlan struct {
	amqpConnections int
	// These bound strangers, whatever memory would allow. The last is for each port that is behind proxies.
	amqpSpare, peer, http, proxied int
}

const (
	amqpConnectionsMax = 1 << 16
	// descriptorsEnough is more than all bounds together can use.
	descriptorsEnough = 1 << 20
)

// The parts in which the strangers' quarter is divided. Those of AMQP need few, since they also use what its connections leave.
const (
	amqpParts    = 1
	peerParts    = 2
	httpParts    = 5
	proxiedParts = 2
)

func planDescriptors(cfg Config) (descriptorPlan, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return descriptorPlan{}, fmt.Errorf("cannot read the limit on open files: %w", err)
	}
	limit, parts := int(min(files.Cur, descriptorsEnough)), amqpParts+peerParts+httpParts
	for _, proxies := range [][]netip.Prefix{cfg.AMQPProxies, cfg.AMQPProxies, cfg.HTTPProxies} { // AMQP has a second port for TLS.
		if len(proxies) > 0 {
			parts += proxiedParts
		}
	}
	for _, addr := range cfg.MQTT.addresses() {
		if addr != "" && len(cfg.MQTT.Proxies) > 0 {
			parts += proxiedParts
		}
	}
	part := max(limit/4/parts, 1)
	return descriptorPlan{
		amqpConnections: min(limit/2, amqpConnectionsMax),
		amqpSpare:       amqpParts * part, peer: peerParts * part, http: httpParts * part, proxied: proxiedParts * part,
	}, nil
}
