package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// tell adds a line to the story of the run. Nothing may depend on whether one is told.
func (c *cluster) tell(format string, args ...any) {
	if c.story != nil {
		fmt.Fprintf(c.story, "%11.6f  %s\n", c.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

// tellState shows the metadata and every copy.
func (c *cluster) tellState() {
	if c.story == nil || c.metadata == nil {
		return
	}
	for _, n := range c.metadata.Nodes.All() {
		c.tell("  node %s: %v, down %t, lost %t, superseded %t, full %t", c.name(n.ID), n.State, n.Down, n.Lost, n.Superseded, n.Full)
	}
	for _, q := range c.metadata.Queues.Records() {
		c.tell("  group %d %q: generation %d, settled %d, desired %s, leaving %s",
			q.Group, q.Name, q.Generation, q.Settled, c.names(q.Desired), c.names(q.Leaving))
	}
	for _, n := range c.where((*node).running) {
		for _, w := range n.Health.Warnings() {
			c.tell("  %s warns: %s", n.name, w.Message)
		}
		if len(c.shape.diskBytes) > 0 {
			c.tell("  the disk of %s: %+v", n.name, n.Log.Stats())
		}
		for _, g := range n.Raft.Replicas() {
			r, _ := n.Steward.Report(g.GroupID())
			c.tell("  group %d on %s: replica %d, term %d, applied %d of %d, leader %s, %v, %s, revision %d, %+v; %v %s",
				g.GroupID(), n.name, g.ID(), g.Term(), g.Applied(), g.LastIndex(), c.name(g.Leader()), g.Status(),
				c.describe(g.Config()), r.Revision, r.Stats, r.Reason, c.names(g.Awaited()))
		}
	}
}

// name is a node's name, with a prime for each earlier disk that it has had.
func (c *cluster) name(id ident.Node) string {
	if d := c.disks[id]; d != nil {
		return d.name
	}
	return "nobody"
}

func (c *cluster) names(ids []ident.Node) (names []string) {
	for _, id := range ids {
		names = append(names, c.name(id))
	}
	return names
}

func (c *cluster) describe(config member.Config) string {
	var members []string
	for _, m := range config.Members {
		text := fmt.Sprintf("%d:%s", m.Replica, c.name(m.Node))
		if m.Incoming {
			text += " coming"
		} else if m.Reserve {
			text += " going"
		}
		if !m.Voter {
			text = "(" + text + ")"
		}
		members = append(members, text)
	}
	return fmt.Sprintf("version %d, generation %d %v", config.Version, config.Generation, members)
}

// logHandler puts a node's log into the story, and fails the run on an error.
type logHandler struct {
	c     *cluster
	node  string
	attrs string
}

func (h logHandler) Enabled(_ context.Context, l slog.Level) bool {
	return l >= slog.LevelError || h.c.story != nil
}

func (h logHandler) Handle(_ context.Context, r slog.Record) error {
	var line strings.Builder
	line.WriteString(r.Message + h.attrs)
	r.Attrs(func(a slog.Attr) bool {
		fmt.Fprintf(&line, " %v", a)
		return true
	})
	if r.Level >= slog.LevelError {
		h.c.failf("%s logged an error: %s", h.node, &line)
	} else {
		h.c.tell("    %s: %s", h.node, &line)
	}
	return nil
}

func (h logHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	h.attrs += fmt.Sprint(" ", attrs)
	return h
}

func (h logHandler) WithGroup(string) slog.Handler { return h }
