package registrar

import (
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// Wait is what waits for one node.
type Wait = multiraft.Wait

// Survey is what the nodes that answered are waiting for.
type Survey struct {
	Waits map[ident.Node]Wait
	// Silent did not answer.
	Silent []ident.Node
}

// request asks a node what it waits for. With By, it then stops waiting for Waive.
type request struct {
	ID    uint64
	Waive []ident.Node
	By    string
}

type reply struct {
	ID    uint64
	Waits map[ident.Node]Wait
}

type survey struct {
	Survey
	finish func()
}

// Survey asks every node what it waits for, and changes nothing.
func (w *Waits) Survey(done func(Survey)) { w.survey(w.everybody(), request{}, done) }

// ProceedWithout has every node that answers stop waiting for the given disks. It gives
// done what they were waiting for. by names the operator, who has accepted the risk.
func (w *Waits) ProceedWithout(disks []ident.Node, by string, done func(Survey)) {
	note := meta.Note{By: by, Action: "accept the risk of loss and proceed without"}
	for _, n := range disks {
		note.Nodes = append(note.Nodes, w.nameOf(n))
	}
	slices.Sort(note.Nodes)
	note.Nodes = slices.Compact(note.Nodes)
	// The record comes first. It waits on this disk for the metadata to have a leader.
	w.notes = append(w.notes, note)
	w.store.Put(notesKey, meta.Encode(w.notes))
	w.store.Sync(func() { w.survey(w.everybody(), request{Waive: disks, By: by}, done) })
}

func (w *Waits) submitNotes() {
	if len(w.notes) == 0 || w.noting || !w.feed.Connected() {
		return
	}
	w.noting = true
	w.feed.Do(w.notes[0], func(_ meta.Result, err error) {
		w.noting = false
		if err == nil {
			w.notes = w.notes[1:]
			w.store.Put(notesKey, meta.Encode(w.notes))
		}
	})
}

func (w *Waits) everybody() (nodes []ident.Node) {
	for _, n := range w.records() {
		if !n.Hidden() {
			nodes = append(nodes, n.ID)
		}
	}
	if self := w.mesh.Self(); !slices.Contains(nodes, self) {
		nodes = append(nodes, self) // Its disk has no news of the cluster, or none since it joined.
	}
	return nodes
}

func (w *Waits) survey(nodes []ident.Node, req request, done func(Survey)) {
	req.ID = w.loop.Rand().Uint64()
	s := &survey{Survey: Survey{Waits: map[ident.Node]Wait{}, Silent: slices.Clone(nodes)}}
	s.finish = func() {
		if w.surveys[req.ID] == s {
			delete(w.surveys, req.ID)
			done(s.Survey)
		}
	}
	w.surveys[req.ID] = s
	w.loop.After(surveyPatience, s.finish)
	msg := meta.Encode(message{Survey: &req})
	for _, n := range nodes {
		w.mesh.Send(n, peer.Registrar, msg)
	}
}

func (w *Waits) answer(from ident.Node, req *request) {
	waits := w.evidence.Waits()
	for _, n := range req.Waive {
		w.log.Warn(fmt.Sprintf("no longer waiting for %s; confirmed writes that only it has may be lost", w.nameOf(n)),
			"by", req.By, "queues", waits[n].Queues, "metadata", waits[n].Metadata)
		w.evidence.Waive(n)
	}
	w.mesh.Send(from, peer.Registrar, meta.Encode(message{Reply: &reply{req.ID, waits}}))
}

func (w *Waits) collect(from ident.Node, r *reply) {
	s := w.surveys[r.ID]
	if s == nil || !slices.Contains(s.Silent, from) {
		return
	}
	s.Silent = slices.DeleteFunc(s.Silent, func(n ident.Node) bool { return n == from })
	for n, wait := range r.Waits {
		sum := s.Waits[n]
		s.Waits[n] = Wait{Queues: sum.Queues + wait.Queues, Metadata: sum.Metadata || wait.Metadata, Silent: sum.Silent || wait.Silent}
	}
	if len(s.Silent) == 0 {
		s.finish()
	}
}
