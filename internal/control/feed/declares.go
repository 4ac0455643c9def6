package feed

import (
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
)

// A new queue costs the leader far more than any other request, and a leader that takes more of them than it can answer in time
// answers none. So declarations have a window of their own, which follows how quickly they are answered. The rest wait on their nodes.

const (
	// A cluster begins with about clusterDeclaresMin at the leader, and each node with declaresMin at least.
	clusterDeclaresMin = 1024
	declaresMin        = 8
	// A declaration that takes slowDeclare is about to be sent again.
	slowDeclare = resendPeriod
)

// declares is the window for declarations of queues.
type declares struct {
	sent                *fair.Account
	window, least, most int
	// The last was answered at answeredAt. The window is not cut again before holdUntil.
	answeredAt, holdUntil time.Duration
}

func newDeclares() declares {
	return declares{sent: fair.NewAccount(sentMax/2, 1), window: sentMax, least: sentMax, most: sentMax}
}

// fit follows a change of the cluster's size, in which a node may have so many requests of any kind at the leader.
func (d *declares) fit(nodes, most int) {
	d.least, d.most = min(max(clusterDeclaresMin/max(nodes, 1), declaresMin), most), most
	d.resize(d.window)
}

func (d *declares) resize(window int) {
	d.window = min(max(window, d.least), d.most)
	d.sent.SetLimit(int64(d.window / 2)) // One vhost may take twice the limit.
}

// account returns the one in which a new declaration takes its turn. What an earlier burst has found no longer holds.
func (d *declares) account(now time.Duration) *fair.Account {
	if d.sent.Held() == 0 && !d.areAnswered(now) {
		d.resize(0)
	}
	return d.sent
}

// areAnswered reports whether the line moves.
func (d *declares) areAnswered(now time.Duration) bool {
	return d.answeredAt != 0 && now-d.answeredAt < callTimeout
}

// answered takes the time that the leader has needed for one.
func (d *declares) answered(now, took time.Duration) {
	switch d.answeredAt = now; {
	case took < slowDeclare/2 && d.sent.Spent():
		d.resize(d.window + 1)
	case took >= slowDeclare && now >= d.holdUntil:
		d.holdUntil = now + took
		d.resize(d.window / 2)
	}
}
