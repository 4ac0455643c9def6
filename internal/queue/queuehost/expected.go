package queuehost

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// inquiryPause is how often a leader looks for commits that its queue has expected since the look before.
// It only decides how soon one that was given up is noticed.
const inquiryPause = 2 * time.Second

// inquiries are the commits that a queue expected at its leader's last look.
type inquiries struct {
	lookAt time.Duration
	// isAsking has each of them, and says whether its source has yet to answer.
	isAsking map[queue.CommitID]bool
}

// watchExpected asks the sources about commits that take long, since their gateways may have died.
func (l *leader) watchExpected() {
	if !l.state().Inbox().ExpectsResults() {
		l.inquiries = nil
		return
	}
	if l.inquiries == nil {
		l.inquiries = new(inquiries)
	}
	in := l.inquiries
	if l.now() >= in.lookAt {
		before := in.isAsking
		in.lookAt, in.isAsking = l.now()+inquiryPause, map[queue.CommitID]bool{}
		for id := range l.state().Inbox().Expected() {
			isAsking, isOld := before[id]
			if in.isAsking[id] = isAsking; isOld && !isAsking {
				l.inquire(in, id)
			}
		}
	}
	l.wakeBy(in.lookAt)
}

func (l *leader) inquire(in *inquiries, id queue.CommitID) {
	courier := l.host.options.Courier(l.id)
	if courier == nil {
		return
	}
	in.isAsking[id] = true
	isWanted := func() bool { return !l.deposed() && !l.toldSealed && l.inquiries == in && in.isAsking[id] }
	courier.Inquire(id, isWanted, func() {
		if isWanted() {
			in.isAsking[id] = false
		}
	})
}
