package admin

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// Status is the document of GET /v1/status.
type Status struct {
	meta.Status
	Blockers []Blocker `json:"blockers"`
}

// Preview is the document of POST /v1/drain/preview.
type Preview struct {
	meta.Preview
	Blockers []Blocker `json:"blockers"`
	// MovesPaused says that the drain would wait until moves are resumed.
	MovesPaused bool `json:"moves_paused"`
}

// StopVerdict is the document of POST /v1/safe-to-stop.
type StopVerdict struct {
	meta.StopVerdict
	Blockers []Blocker `json:"blockers"`
}

// Blocker is one cause that holds up queues. Two dead nodes can block hundreds
// of queues, and an operator needs to read that once.
type Blocker struct {
	Reason string   `json:"reason"`
	Remedy string   `json:"remedy"`
	Nodes  []string `json:"nodes"`
	Count  int      `json:"count"`
	// Queues are the first few of Count.
	Queues []QueueName `json:"queues"`
}

// blockerQueuesMax bounds Blocker.Queues.
const blockerQueuesMax = 5

// QueueName names a queue.
type QueueName struct {
	VHost string `json:"vhost"`
	Name  string `json:"name"`
}

func (q QueueName) String() string {
	if q.VHost == "/" || q.VHost == "" {
		return q.Name
	}
	return q.Name + " (vhost " + q.VHost + ")"
}

// groupBlocked groups queues by cause, the largest group first. If the list has been cut, its causes have the counts.
func groupBlocked(blocked []meta.Blocked, causes ...meta.Cause) []Blocker {
	groups := []Blocker{}
	index := map[[2]string]int{}
	groupOf := func(b meta.Blocked) *Blocker {
		nodes := slices.Sorted(slices.Values(b.Nodes)) // Each queue lists them in its own order.
		cause := [2]string{b.Reason, strings.Join(nodes, " ")}
		if b.Reason == meta.NoRoom || b.Reason == meta.NoDiskRoom { // The cause is the cluster's, whichever node the copy is on.
			cause[1] = ""
		}
		if b.Reason == meta.Wrecked || b.Reason == meta.DiskFull { // The remedy depends on the queue.
			cause[1] = b.Remedy
		}
		i, seen := index[cause]
		if !seen {
			i, index[cause] = len(groups), len(groups)
			groups = append(groups, Blocker{Reason: b.Reason, Remedy: b.Remedy, Nodes: web.List(nodes)})
		}
		for _, n := range nodes {
			if at, listed := slices.BinarySearch(groups[i].Nodes, n); !listed {
				groups[i].Nodes = slices.Insert(groups[i].Nodes, at, n)
			}
		}
		name := QueueName{b.VHost, b.Queue}
		if len(groups[i].Queues) < blockerQueuesMax && !slices.Contains(groups[i].Queues, name) {
			groups[i].Queues = append(groups[i].Queues, name)
		}
		return &groups[i]
	}
	if len(blocked) < meta.BlockedMax {
		causes = nil
	}
	for _, b := range blocked {
		if g := groupOf(b); causes == nil {
			g.Count++
		}
	}
	for _, c := range causes {
		groupOf(c.Blocked).Count += c.Queues
	}
	groups = slices.DeleteFunc(groups, func(g Blocker) bool { return g.Count == 0 }) // The causes have counted these with others.
	slices.SortStableFunc(groups, func(a, b Blocker) int { return cmp.Compare(b.Count, a.Count) })
	return groups
}

// Queues is the document of GET /v1/queues.
type Queues struct {
	Queues []Queue `json:"queues"`
	// Total counts the matches on all pages.
	Total int `json:"total"`
}

// Queue is a queue's members, wanted and actual, and what it holds.
type Queue struct {
	meta.QueueStatus
	*Counts // left out if the queue is Uncounted
	// Down names those of its nodes that are down.
	Down []string `json:"down,omitempty"`
}

// Counts are what a queue's leader last reported.
type Counts struct {
	Ready     int `json:"messages_ready"`
	Unacked   int `json:"messages_unacknowledged"`
	Consumers int `json:"consumers"`
	// OldestSeconds is about how long ago its oldest ready message was published.
	OldestSeconds int64 `json:"oldest_message_seconds"`
	// GrowthRate is as in meta.Sum.Growth.
	GrowthRate float64 `json:"growth_rate"`
	// Dead counts the dead letters that it has yet to pass on. They are neither ready nor unacknowledged.
	Dead int `json:"messages_dlx"`
}

// newQueue takes the result of downNodes.
func newQueue(q meta.QueueStatus, down []string) Queue {
	q.Desired, q.Voters, q.Learners = web.List(q.Desired), web.List(q.Voters), web.List(q.Learners)
	doc := Queue{QueueStatus: q}
	for _, name := range down {
		if slices.Contains(q.Desired, name) || slices.Contains(q.Voters, name) || slices.Contains(q.Learners, name) {
			doc.Down = append(doc.Down, name)
		}
	}
	if !q.Uncounted {
		doc.Counts = &Counts{q.Stats.Ready, q.Stats.Unacked, q.Stats.Consumers, rabbit.OldestSeconds(q), q.TallyRates.Growth, q.Stats.Dead}
	}
	return doc
}

func downNodes(cluster *meta.Cluster) (names []string) {
	for _, n := range cluster.Nodes {
		if n.Down && n.IsFirst() && !n.Hidden() {
			names = append(names, n.Name)
		}
	}
	return names
}

// Explained is the document of GET /v1/explain.
type Explained struct {
	Queue  Queue           `json:"queue"`
	Copies []ExplainedCopy `json:"copies"`
	// Next is the next step, or why it waits.
	Next string `json:"next"`
	// Remedy says what an operator can do, if the queue is blocked.
	Remedy string           `json:"remedy,omitempty"`
	Recent []ExplainedEvent `json:"recent"`
	// Drops is left out if the nodes could not be asked.
	Drops *Drops `json:"drops,omitempty"`
}

// ExplainedCopy is what one copy says about itself. Its numbers mean nothing
// unless it Answered.
type ExplainedCopy struct {
	Node      string `json:"node"`
	Rack      string `json:"rack"`
	Zone      string `json:"zone,omitempty"`
	Role      string `json:"role"`
	Desired   bool   `json:"desired"`
	Answered  bool   `json:"answered"`
	IsDown    bool   `json:"down,omitempty"`
	Term      uint64 `json:"term"`
	LastIndex uint64 `json:"last_index"`
	Lag       uint64 `json:"lag"`
	// LackingBytes of its messages have yet to be fetched or repaired.
	LackingBytes int64 `json:"lacking_bytes"`
}

// ExplainedEvent is a recent change to a queue's membership.
type ExplainedEvent struct {
	Time time.Time `json:"time"`
	Text string    `json:"text"`
}

// Selection is the body of a request about nodes: see meta.Selection. Rack adds to Racks, and Zone to Zones.
type Selection struct {
	Nodes []string `json:"nodes,omitempty"`
	Rack  string   `json:"rack,omitempty"`
	Racks []string `json:"racks,omitempty"`
	Zone  string   `json:"zone,omitempty"`
	Zones []string `json:"zones,omitempty"`
}

// DrainRequest is the body of POST /v1/drain.
type DrainRequest struct {
	Selection
	// AllowSharedRacks accepts that some queues end with a majority in one rack.
	AllowSharedRacks bool `json:"allow_shared_racks,omitempty"`
}

// MovesRequest is the body of POST /v1/moves. What is left out stays as it is.
type MovesRequest struct {
	Paused *bool `json:"paused,omitempty"`
	// BytesPerSecond caps what each node receives for moves. Zero is no cap.
	BytesPerSecond *int64 `json:"bytes_per_second_limit,omitempty"`
	// Pace is gentle, balanced or urgent.
	Pace string `json:"pace,omitempty"`
}

// Outcome is the answer to an accepted command.
type Outcome struct {
	// Changed is false if things already were as asked.
	Changed bool `json:"changed"`
	// Nodes are those that the command selected.
	Nodes []string `json:"nodes"`
}

// Audit is the document of GET /v1/audit.
type Audit struct {
	Entries []meta.AuditEntry `json:"entries"`
}
