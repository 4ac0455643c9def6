package routing

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
)

// FederationUpstream is the type of exchange that a RabbitMQ at another site declares here in order to follow one of
// this cluster's exchanges. It is a fanout that holds back a message which has been at that site, or has made its last hop.
const FederationUpstream = "x-federation-upstream"

// receivedFromHeader has a table for each link that a message has crossed.
const receivedFromHeader = "x-received-from"

type upstream struct {
	fanout
	maxHops    int64
	hasMaxHops bool
	// cluster and vhost name the site that follows, if hasSite.
	cluster, vhost string
	hasSite        bool
}

func newUpstream(args amqp.Table) *upstream {
	u := &upstream{fanout: fanout{positions: positions{}}}
	u.maxHops, u.hasMaxHops = amqp.Int(args["x-max-hops"])
	u.cluster, u.hasSite = args["x-downstream-name"].(string)
	u.vhost, _ = args["x-downstream-vhost"].(string)
	return u
}

func (u *upstream) match(m *message, out []Target) []Target {
	m.spend(len(m.header) / bytesPerStep)
	value, _ := m.header.Field(receivedFromHeader)
	hops, hasHops := value.([]any)
	if hasHops && u.hasMaxHops && int64(len(hops)) >= u.maxHops || slices.ContainsFunc(hops, u.isFromSite) {
		return out
	}
	return u.fanout.match(m, out)
}

func (u *upstream) isFromSite(hop any) bool {
	link, _ := hop.(amqp.Table)
	return u.hasSite && link["cluster-name"] == u.cluster && link["vhost"] == u.vhost
}
