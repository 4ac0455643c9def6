package controller

import (
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// A vhost's turn ends with the search that takes it to one of these. Each is some milliseconds' worth.
const (
	searchesPerTurn    = 256
	searchStepsPerTurn = 4096
	searchBytesPerTurn = 1 << 20
)

// searches answers the questions for retained messages. One can pass over thousands of keys, and a fleet that connects
// asks thousands. So they are answered off the loop, for one vhost at a time, and the vhosts take turns.
type searches struct {
	answerer *answerer
	waiting  map[string][]asked // by vhost
	// vhosts are the keys of waiting, in the order of their turns. The first is being served.
	vhosts []string
}

func (s *searches) add(q asked) {
	vhost := q.request.Retained.VHost
	if s.waiting[vhost] = append(s.waiting[vhost], q); len(s.waiting[vhost]) > 1 {
		return
	}
	if s.vhosts = append(s.vhosts, vhost); len(s.vhosts) == 1 {
		s.serve()
	}
}

func (s *searches) serve() {
	a, vhost := s.answerer, s.vhosts[0]
	messages, raised := a.state.FreezeRetained(vhost), a.state.Upgrade.Active
	taken := s.waiting[vhost][:min(len(s.waiting[vhost]), searchesPerTurn)]
	var replies [][]byte
	a.offLoop(func() {
		for steps, bytes := 0, 0; len(replies) < len(taken) && steps < searchStepsPerTurn && bytes < searchBytesPerTurn; {
			q := taken[len(replies)]
			page, cost := messages.Search(q.request.Retained)
			reply := q.encode(protocol.Reply{Body: meta.Encode(page)}, raised)
			replies, steps, bytes = append(replies, reply), steps+cost, bytes+len(reply)
		}
	}, func() {
		for i, reply := range replies {
			a.sendReply(taken[i], reply)
		}
		s.endTurn(len(replies))
	})
}

func (s *searches) endTurn(answered int) {
	vhost := s.vhosts[0]
	clear(s.waiting[vhost][:answered])
	if s.vhosts, s.waiting[vhost] = s.vhosts[1:], s.waiting[vhost][answered:]; len(s.waiting[vhost]) > 0 {
		s.vhosts = append(s.vhosts, vhost)
	} else {
		delete(s.waiting, vhost)
	}
	if len(s.vhosts) > 0 {
		s.serve()
	}
}
