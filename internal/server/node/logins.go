package node

import (
	"cmp"
	"fmt"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/logsink"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/vouch"
)

const voucherKeyPurpose = "drover vouchers 1"

const (
	// A node looks for failed logins every auditPeriod. Once it has recorded some it waits for
	// auditPause, so that strangers cannot fill the log or keep the metadata busy.
	auditPeriod = 250 * time.Millisecond
	auditPause  = 3 * time.Second
)

// newVerifier returns one that shares its vouchers with the other nodes.
func (n *node) newVerifier() *auth.Verifier {
	verifier := auth.NewVerifier()
	verifier.SetKeys(n.peers.DeriveKeys(voucherKeyPurpose)...)
	n.loop.Post(func() { vouch.Start(n.loop, n.core.Mesh, n.core.Feed, &verifier.Vouchers) })
	go n.storeVouchers(&verifier.Vouchers)
	return verifier
}

// auditLogins records failed logins in the log and the cluster's audit list, until the node stops.
func (n *node) auditLogins(verifier *auth.Verifier) {
	for pause := auditPeriod; ; {
		select {
		case <-time.After(pause):
		case <-n.alive.Done():
			return
		}
		failures := verifier.TakeFailures()
		if len(failures) == 0 {
			pause = auditPeriod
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
		pause = auditPause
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
