package core

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// pin keeps older binaries off a disk, from the moment that an upgrade is being finalized. It is a
// record of the log, and so is durable before any later entry is.
type pin struct {
	log              *wal.Log
	written, durable version.Number
}

// readPin refuses a data directory that a binary with the given range cannot use.
func readPin(log *wal.Log, supported version.Range) (pin, error) {
	n, err := supported.ReadPin(log.Get(version.PinKey))
	return pin{log: log, written: n, durable: n}, err
}

func (p *pin) raise(to version.Number, done func()) {
	if to > p.written {
		p.written = to
		p.log.Put(version.PinKey, wire.Uint(nil, to))
		p.log.Sync(func() {
			p.durable = max(p.durable, to)
			done()
		})
	}
}

// joinableVersions leaves out the outdated ones for a new machine, which could not serve beside their nodes.
func (p *pin) joinableVersions(cfg Config) version.Range {
	if p.written == 0 && cfg.Cell == ident.FirstCell && cfg.Versions.Has(version.OldestServed) {
		return cfg.Versions.From(version.OldestServed)
	}
	return cfg.Versions
}

// followUpgrade pins the disk to the cluster's target. A node that does not know the target
// carries on under the active version, and the upgrade waits for it.
func (c *Core) followUpgrade(cluster *meta.Cluster) {
	supported, upgrade := c.config.Versions, cluster.Upgrade
	c.noteSpeakable(upgrade)
	if err := supported.Check("the cluster", upgrade.Active); err != nil {
		c.config.OnFatal(err)
	} else if supported.Has(upgrade.Target) {
		c.pin.raise(upgrade.Target, c.Feed.VitalsChanged)
	} else {
		c.pin.raise(upgrade.Active, c.Feed.VitalsChanged)
	}
}

func (c *Core) noteSpeakable(upgrade meta.Upgrade) {
	c.speakable.Store(new(version.Speakable(max(c.pin.written, upgrade.Target)).From(upgrade.Active)))
}

// SpeakableVersions leaves out those that the cluster is past, so that an older binary is refused before it is sent anything.
// Any goroutine may ask.
func (c *Core) SpeakableVersions() version.Range {
	return *c.speakable.Load()
}

// ActiveVersion is the cluster's, as far as this node has heard. It is zero until the node has joined once.
// Any goroutine may ask.
func (c *Core) ActiveVersion() version.Number {
	if cluster := c.Feed.Cluster(); cluster != nil {
		return cluster.Upgrade.Active
	}
	return 0
}
