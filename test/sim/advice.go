package sim

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/raft/member"
)

// The operator ends a wait only as a real one could: with the command that status or a
// warning has printed. It knows which disks it has thrown away or restored, and nothing of
// the nodes' state. A waiver may cost flagged repeats and nacks, but the judges excuse no loss.

const (
	waiverCount = "waits ended by the operator"
	// adviceStands is how long the operator lets a message stand before it acts on it.
	adviceStands = 10 * time.Second
)

var (
	proceedCommand = regexp.MustCompile("`drover proceed-without ([^`]+)`")
	roomAdvice     = regexp.MustCompile("Make room for them on (.+)")
)

// operator is what the operator remembers.
type operator struct {
	// advised says when each message was first and last read, without a break.
	advised map[string][2]time.Duration
	// crowded are the nodes on which status last asked for room.
	crowded []string
}

// readStatus asks one node. If that cannot reach the metadata, it reads the node's own warnings.
func (c *cluster) readStatus() {
	for _, n := range c.where((*node).running) {
		if !n.Feed.Connected() {
			c.readWarnings(n, n.Health.Warnings())
		}
	}
	n := c.any(func(n *node) bool { return c.serving(n) && n.Feed.Connected() })
	if n == nil {
		return
	}
	p := n.process
	p.loop.Post(func() {
		p.Feed.Status(func(s *meta.Status, err error) {
			if err != nil {
				return
			}
			c.readWarnings(n, s.Warnings)
			for _, b := range s.Blocked {
				c.readAdvice(n, b.Reason+". "+b.Remedy)
			}
		})
	})
}

func (c *cluster) readWarnings(n *node, warnings []health.Warning) {
	for _, w := range warnings {
		c.readAdvice(n, w.Message)
		if names := roomAdvice.FindStringSubmatch(w.Message); names != nil {
			c.crowded = strings.Split(names[1], ", ")
		}
	}
}

// readAdvice runs the command in a message, if the cause that the message gives will never pass.
func (c *cluster) readAdvice(through *node, message string) {
	command := proceedCommand.FindStringSubmatch(message)
	if command == nil {
		return
	}
	read, seen := c.advised[message]
	if !seen || c.Now()-read[1] > adviceStands {
		c.tell("OPERATOR reads, on %s: %s", through.name, message)
		read[0] = c.Now()
	}
	if c.advised[message] = [2]time.Duration{read[0], c.Now()}; c.Now()-read[0] < adviceStands {
		return
	}
	names, oldDisks := strings.Fields(command[1]), strings.Contains(message, "old or damaged")
	if oldDisks && c.isFailedMajority(names) || !oldDisks && c.areGone(names) {
		delete(c.advised, message)
		c.proceedWithout(through, names, func() {})
	}
}

// calledBy reports whether a command may mean this disk by a name.
func (d *identity) calledBy(name string) bool {
	return name == d.node.claim || name == d.id.String()
}

func (d *identity) gone() bool { return d.node.scrapped || d.node.identity != d }

// areGone reports whether each name is that of a disk which will never return, or an address
// at which no machine is left.
func (c *cluster) areGone(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		for _, d := range c.disks {
			if d.calledBy(name) && d.gone() {
				return false
			}
		}
		return len(c.where(func(n *node) bool { return n.addr == name && !n.scrapped })) > 0
	})
}

// isFailedMajority reports whether the named disks include a majority of some group's voters, all of
// which have failed. No promise covers that group.
func (c *cluster) isFailedMajority(names []string) bool {
	return slices.ContainsFunc(c.metadata.Queues.Records(), func(q *meta.Queue) bool {
		config, _ := c.membership(q)
		return config.Majority(func(m member.Member) bool {
			d := c.disks[m.Node]
			return d.failed && slices.ContainsFunc(names, d.calledBy)
		})
	})
}

// proceedWithout is `drover proceed-without --accept-risk`.
func (c *cluster) proceedWithout(through *node, names []string, sent func()) {
	c.tell("OPERATOR, through %s: proceeds without %s", through.name, names)
	c.counts[waiverCount]++
	p := through.process
	p.loop.Post(func() {
		p.Registrar.Waits.Survey(func(s registrar.Survey) {
			known := cmp.Or(p.Feed.Cluster(), new(meta.Cluster)).Nodes
			disks, _ := s.Waivable(known, names) // A name that this node does not know is refused.
			if len(disks) > 0 {
				p.Registrar.Waits.ProceedWithout(disks, "admin", func(registrar.Survey) {})
				sent()
			}
		})
	})
}
