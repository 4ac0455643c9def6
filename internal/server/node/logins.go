package node

import (
	"cmp"
	"fmt"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/logsink"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/inquiry"
	"github.com/drover-mq/drover/internal/net/peer"
)

const (
	// A node looks for failed logins every auditPeriod. Once it has recorded some it waits for
	// auditPause, so that strangers cannot fill the log or keep the metadata busy.
	auditPeriod = 250 * time.Millisecond
	auditPause  = 3 * time.Second
)

const (
	// While logins pile up, a node asks up to askedMax others about them in every askPeriod.
	askPeriod = 250 * time.Millisecond
	askedMax  = 64
)

// shareLogins lets nodes ask each other which passwords they have found right. It must be called on the loop.
func (n *node) shareLogins(verifier *auth.Verifier) {
	mesh := n.core.Mesh
	desk := inquiry.New(n.loop, mesh, peer.Logins, func(accounts []auth.Fingerprint, reply func([]auth.RightLogin)) {
		reply(verifier.Known(accounts))
	})
	next := 0
	loop.Every(n.loop, askPeriod, func() {
		wanted := verifier.Wanted()
		if len(wanted) == 0 {
			return
		}
		nodes := n.core.Feed.Cluster().Nodes
		for range min(len(nodes), askedMax) {
			next = (next + 1) % len(nodes)
			if other := nodes[next]; other.IsFirst() && !other.Hidden() && !other.Down && other.ID != mesh.Self() {
				desk.Ask(other.ID, wanted, clientsPatience, func(known []auth.RightLogin, _ bool) { verifier.Learn(known) })
			}
		}
	})
}

// auditLogins records failed logins in the log and the cluster's audit list, until the node stops.
func (n *node) auditLogins(verifier *auth.Verifier) {
	for pause := nextPeriod(auditPeriod); ; {
		select {
		case <-pause:
		case <-n.alive.Done():
			return
		}
		failures := verifier.TakeFailures()
		if len(failures) == 0 {
			pause = nextPeriod(auditPeriod)
			continue
		}
		var entries []meta.AuditEntry
		for _, f := range failures {
			e := meta.AuditEntry{By: cmp.Or(f.Origin, "other addresses"), Action: describeFailure(f), Nodes: []string{n.config.Name}}
			n.config.Log.Warn(logsink.AuditMessage, "by", e.By, "action", e.Action)
			entries = append(entries, e)
		}
		// If the metadata does not answer, the node's own log still has them.
		n.loop.Post(func() { n.core.Feed.Do(meta.NoteLogins{Entries: entries}, func(meta.Result, error) {}) })
		pause = time.After(auditPause)
	}
}

func describeFailure(f auth.Failure) string {
	text := fmt.Sprintf("failed login as user %q", f.User)
	if f.User == "" {
		text = "failed login as other users"
	}
	if f.Count > 1 {
		text += fmt.Sprintf(", %d times", f.Count)
	}
	return text
}
