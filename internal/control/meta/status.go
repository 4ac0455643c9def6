package meta

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

// Status is the document of GET /v1/status.
type Status struct {
	// ClusterName is a JSON value, if one was set.
	ClusterName string `json:"-" cbor:"cluster_name"`

	// Converged is false from the moment an intent is accepted until it is carried out.
	Converged bool `json:"converged"`
	// Health is the severity of the worst of Warnings.
	Health         health.Severity  `json:"health"`
	Warnings       []health.Warning `json:"warnings"`
	MetadataLeader string           `json:"metadata_leader"`
	Nodes          []NodeStatus     `json:"nodes"`
	// FormerNodes were removed or replaced, but run, and keep files that were set aside.
	FormerNodes []Keeper      `json:"former_nodes,omitempty"`
	Moves       MoveStatus    `json:"moves"`
	Version     VersionStatus `json:"cluster_version"`
	// Blocked lists at most BlockedMax of the BlockedTotal queues that cannot go on.
	Blocked      []Blocked `json:"blocked"`
	BlockedTotal int       `json:"blocked_total"`
	Causes       Causes    `json:"-" cbor:"Causes,omitempty"`
	// Whole says that every queue has all its copies, whatever else is still to do.
	Whole bool `json:"whole"`
	// Waiting says in words why the cluster has not converged.
	Waiting []string `json:"waiting,omitempty"`
	// RepairHeld, if not empty, says why dead nodes are not being replaced.
	RepairHeld string `json:"repair_held,omitempty"`
	Queues     int    `json:"queues"`
	// ClosedQueues counts those that have ended and still owe something. Queues leaves them out.
	ClosedQueues int `json:"closed_queues,omitempty"`
	// Totals sums the last reported statistics of all queues.
	Totals Totals `json:"totals"`
	// ConfirmP99Millis is that of the worst live node.
	ConfirmP99Millis float64 `json:"confirm_p99_ms"`
}

// These begin the lines of Status.Waiting that also count the queues which were declared or deleted a moment ago.
// `drover roll` looks for them, also on nodes of the previous release.
const (
	WaitingForQueues = "queues that their leaders have not reported settled"
	WaitingForSpares = "spare copies still to be erased"
)

// WaitingForUpgrade begins the line about a finalize that is under way. `drover roll` looks for that too.
const WaitingForUpgrade = "the upgrade to cluster version "

// AddWarnings merges more warnings into the status, and brings Health up to date.
func (s *Status) AddWarnings(more []health.Warning) {
	s.Warnings = health.Merge(slices.Concat(s.Warnings, more))
	s.Health = health.Worst(s.Warnings)
}

// BlockedMax bounds Status.Blocked, Preview.Blocked and StopVerdict.Queues.
const BlockedMax = 10000

// Totals sums the statistics of queues.
type Totals struct {
	Ready   int64 `json:"messages_ready"`
	Unacked int64 `json:"messages_unacknowledged"`
	// Dead counts the dead letters, and the like, that their queues have yet to pass on.
	Dead      int64 `json:"messages_dlx"`
	Consumers int64 `json:"consumers"`
	Exchanges int   `json:"exchanges"`
	// Uncounted is how many queues the sums leave out: see QueueStatus.Uncounted.
	Uncounted int `json:"queues_uncounted"`
}

// NodeStatus is one node in a Status.
type NodeStatus struct {
	Name          string `json:"name"`
	Rack          string `json:"rack"`
	Zone          string `json:"zone,omitempty"`
	Live          bool   `json:"live"`
	State         string `json:"state"`
	MetadataVoter bool   `json:"metadata_voter"`
	// Copies, Leaders and Bytes are what the node last said it has.
	Copies  int   `json:"copies"`
	Leaders int   `json:"leaders"`
	Bytes   int64 `json:"bytes"`
	// Unreported says that it has said nothing to the metadata's present leader, so its bytes and its disk are not known.
	Unreported bool `json:"unreported,omitempty"`
	// DiskBytes and DiskFreeBytes describe the file system that holds its data.
	DiskBytes     int64 `json:"disk_bytes"`
	DiskFreeBytes int64 `json:"disk_free_bytes"`
	// DiskReserveBytes is the free space at which the disk's alarm starts.
	DiskReserveBytes int64  `json:"disk_reserve_bytes,omitempty"`
	Memory           Memory `json:"memory,omitzero"`
	// Version is that of the binary it last joined with. Run is greater after each of its starts.
	Version string     `json:"version"`
	Run     ident.Boot `json:"run"`
	// NewestVersion is the newest cluster version that its binary knows.
	NewestVersion version.Number `json:"newest_cluster_version"`

	ID      string `json:"id"`
	Addr    string `json:"address"`
	Clients int    `json:"clients"`
	// Cells counts the event loops that the node runs. The figures here are for all of them together.
	Cells int `json:"cells"`
	// ClaimedRack is the rack that it was started with, if that is not Rack.
	ClaimedRack string `json:"claimed_rack,omitempty"`
	// ClaimedZone is the zone that it was started with, if that is not Zone.
	ClaimedZone string `json:"claimed_zone,omitempty"`
	// Desired counts the copies wanted here, and Leaving those still to move away.
	Desired          int     `json:"desired"`
	Leaving          int     `json:"leaving"`
	Lost             bool    `json:"lost,omitempty"`
	Maintenance      bool    `json:"maintenance,omitempty"`
	Full             bool    `json:"full,omitempty"`
	ConfirmP99Millis float64 `json:"confirm_p99_ms"`
	// NotErased says that it is drained and running, and that its disk has kept it from erasing its messages.
	NotErased bool `json:"not_erased,omitempty"`
	// RepairInSeconds is set for a node that is down, and says when its copies will begin to be replaced. It is left out while something holds that back.
	RepairInSeconds *int `json:"repair_in_seconds,omitempty"`
	// Sick says that its disk is failing or slow, so that it leads no queue that another node can.
	Sick bool `json:"disk_sick,omitempty"`
	// LinksSlow says the same of its network link.
	LinksSlow bool `json:"links_slow,omitempty"`
	// SickPart names what is wrong with it: "disk", "reads", "process" or "links".
	SickPart string `json:"sick_part,omitempty"`
	// Storage is what the node last said.
	Storage
}

// AddCell makes the status of a machine's first cell include that of another. The machine is as unwell as its worst cell.
func (s *NodeStatus) AddCell(cell NodeStatus) {
	s.Cells++
	s.Copies, s.Leaders, s.Bytes, s.Clients = s.Copies+cell.Copies, s.Leaders+cell.Leaders, s.Bytes+cell.Bytes, s.Clients+cell.Clients
	s.Desired, s.Leaving = s.Desired+cell.Desired, s.Leaving+cell.Leaving
	s.Live, s.Unreported, s.Full, s.Sick = s.Live && cell.Live, s.Unreported || cell.Unreported, s.Full || cell.Full, s.Sick || cell.Sick
	s.ConfirmP99Millis = max(s.ConfirmP99Millis, cell.ConfirmP99Millis)
	s.RepairInSeconds, s.NotErased = cmp.Or(s.RepairInSeconds, cell.RepairInSeconds), s.NotErased || cell.NotErased
	s.LinksSlow, s.SickPart = s.LinksSlow || cell.LinksSlow, cmp.Or(s.SickPart, cell.SickPart)
	s.Failing, s.Faults, s.DamagedCopies = s.Failing || cell.Failing, s.Faults+cell.Faults, s.DamagedCopies+cell.DamagedCopies
	s.SetAside, s.SetAsideTotal = slices.Concat(s.SetAside, cell.SetAside), s.SetAsideTotal+cell.SetAsideTotal
	if cell.ScrubbedAt.Before(s.ScrubbedAt) {
		s.ScrubbedAt = cell.ScrubbedAt
	}
}

// RepairOf says what will become of the copies of a node that is down.
func (s *Status) RepairOf(n NodeStatus) string {
	switch {
	case n.RepairInSeconds != nil:
		return fmt.Sprintf("its copies will be replaced in %d s, unless it comes back; `drover drain %s` starts that now", *n.RepairInSeconds, n.Name)
	case n.Lost || n.State != Active.String():
		return "its copies are being replaced, as far as other nodes can take them"
	case n.Maintenance:
		return "its copies are not replaced while it is in maintenance"
	case s.RepairHeld != "":
		return "repair is holding back: " + s.RepairHeld
	}
	return "its copies will be replaced after --repair-after"
}

// Keeper is a node that keeps set-aside files. A former node may share its name with another.
type Keeper struct {
	Name          string     `json:"name"`
	SetAside      []SetAside `json:"set_aside"`
	SetAsideTotal int        `json:"set_aside_total"`
}

// SetAsideOn returns the directories that nodes of that name list, present or former, and how many more they have.
func (s *Status) SetAsideOn(name string) (listed []SetAside, unlisted int) {
	for _, n := range s.Keepers() {
		if n.Name == name {
			listed, unlisted = append(listed, n.SetAside...), unlisted+n.SetAsideTotal-len(n.SetAside)
		}
	}
	return listed, unlisted
}

// Keepers returns all the nodes that keep set-aside files.
func (s *Status) Keepers() (keepers []Keeper) {
	for _, n := range s.Nodes {
		if n.SetAsideTotal > 0 {
			keepers = append(keepers, Keeper{n.Name, n.SetAside, n.SetAsideTotal})
		}
	}
	return append(keepers, s.FormerNodes...)
}

// VersionStatus is the cluster's version. See Upgrade.
type VersionStatus struct {
	Active version.Number `json:"active"`
	Target version.Number `json:"target"`
	// Newest is the newest that any node knows. If it is above Target, an upgrade has yet to be finalized.
	Newest version.Number `json:"newest"`
	// CarriedOut says that the queues to which Active gives more copies have them.
	CarriedOut bool `json:"carried_out"`
}

// MoveStatus counts the groups whose copies are not yet where they are wanted.
type MoveStatus struct {
	Pending int `json:"pending"`
	// Unchecked are those of Pending that have no new placement. They only wait for their leaders to find all copies in order.
	Unchecked int   `json:"unchecked"`
	Running   int   `json:"running"`
	BytesLeft int64 `json:"bytes_left"`
	// Total counts the moves since the cluster last converged, finished ones included.
	Total          int    `json:"total"`
	Paused         bool   `json:"paused"`
	BytesPerSecond int64  `json:"bytes_per_second_limit"`
	Pace           string `json:"pace"`
}

// Blocked is a queue that cannot go on by itself. The metadata group appears
// with the queue name MetadataName and no virtual host.
type Blocked struct {
	VHost  string `json:"vhost"`
	Queue  string `json:"queue"`
	Reason string `json:"reason"`
	// Nodes are the ones concerned.
	Nodes  []string `json:"nodes,omitempty"`
	Remedy string   `json:"remedy,omitempty"`
}

// Causes counts all the queues of a list of Blocked, which may have been cut. Each item is the first queue with its cause.
type Causes []Cause

// Cause stands for the queues that are blocked as one of them is.
type Cause struct {
	Blocked
	Queues int
}

// causesMax bounds Causes, since a remedy can name its queue. Further queues count with the first that has their reason.
const causesMax = 256

// Add counts some queues that are blocked like b.
func (causes *Causes) Add(b Blocked, queues int) {
	b.Nodes = slices.Sorted(slices.Values(b.Nodes))
	i := slices.IndexFunc(*causes, func(c Cause) bool {
		return c.Reason == b.Reason && c.Remedy == b.Remedy && slices.Equal(c.Nodes, b.Nodes)
	})
	if i < 0 && len(*causes) >= causesMax {
		i = slices.IndexFunc(*causes, func(c Cause) bool { return c.Reason == b.Reason })
	}
	if i < 0 {
		i, *causes = len(*causes), append(*causes, Cause{Blocked: b})
	}
	(*causes)[i].Queues += queues
}

// NoRoom is the Reason of a queue whose copy has nowhere to go.
const NoRoom = "no node can take its copy"

// NoDiskRoom is that of a queue whose copy could go somewhere, if the disks had room.
const NoDiskRoom = "no node has room on its disk for the copy"

// DiskFull is that of a queue with a copy that can take no messages, and cannot be replaced.
const DiskFull = "a copy's disk is full and no node can replace it, so publishers are held"

// MetadataName stands for the metadata group where a queue's name is expected.
const MetadataName = "(metadata)"

// QueueQuery selects queues. The zero value selects all.
type QueueQuery struct {
	// VHost and Name match exactly, and Search matches part of a name, in any case.
	VHost, Name, Search string
	// Node selects the queues that are wanted on, or have a copy on, that node.
	Node string
	// Troubled selects the queues that are moving, blocked or short of live copies.
	Troubled bool
	// PassesOn selects the queues that have a dead-letter exchange, and those of delayed exchanges.
	PassesOn bool `cbor:",omitempty"`
	// WithClosed adds the queues that are closed, as does a Search that begins with ClosedPrefix: see Shows.
	WithClosed bool `cbor:",omitempty"`
	// VHosts, if not empty, selects the queues of those vhosts. It is sorted.
	VHosts []string
	// NewerThan, unless it is zero, selects the queues that were declared after that one.
	NewerThan ident.Group `cbor:",omitempty"`
	// Sort is one of QueueSorts, or empty for the order of names.
	Sort    string
	Reverse bool
	// Offset and Limit pick a page, in that order. A zero Limit is none.
	Offset, Limit int
	// Part asks instead for the next part of the list, in order of vhost and name: see
	// PartItems. The answer's Total then counts the matches that follow After.
	Part  bool
	After Name
	// Cursor is that of the previous part. It saves the leader from sorting the list again.
	Cursor uint64 `cbor:",omitempty"`
	// Sums asks instead for the matches added up, as they were last reported.
	Sums bool
	// Brief leaves out each queue's Record, Policies and Members, which are most of the cost of a list.
	Brief bool
}

// QueueList is the document of GET /v1/queues.
type QueueList struct {
	Queues []QueueStatus `json:"queues"`
	// Total counts the matches on all pages.
	Total int `json:"total"`
	// Cursor is for the query of the next part.
	Cursor uint64 `json:"-" cbor:"cursor,omitempty"`
	// Sums has each vhost in which a queue matches, if that was asked for.
	Sums map[string]Sum `json:"-" cbor:"sums,omitempty"`
}

// Next returns the query for the part after this one, which q has asked for, or nil if this is the last.
func (part *QueueList) Next(q QueueQuery) *QueueQuery {
	if len(part.Queues) >= part.Total {
		return nil
	}
	last := part.Queues[len(part.Queues)-1]
	q.After, q.Cursor = Name{VHost: last.VHost, Name: last.Name}, part.Cursor
	return &q
}

// QueueStatus is a queue's record beside its leader's last report.
type QueueStatus struct {
	VHost    string   `json:"vhost"`
	Name     string   `json:"name"`
	Leader   string   `json:"leader"`
	Desired  []string `json:"desired"`
	Voters   []string `json:"voters"`
	Learners []string `json:"learners"`

	// State is "settled", "pending", "moving", "degraded" or "blocked".
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	Remedy string `json:"-" cbor:"remedy,omitempty"` // if it is blocked
	// Uncounted says that Bytes, the rates and Stats are not known, since no leader of
	// the queue has reported to the metadata's present leader.
	Uncounted bool  `json:"uncounted,omitempty"`
	Bytes     int64 `json:"bytes"`
	// PublishRate and DeliverRate are in messages a second, between the last two reports. They are
	// zero once the reports have stopped, as they do for an idle queue.
	PublishRate float64        `json:"publish_rate"`
	DeliverRate float64        `json:"deliver_rate"`
	TallyRates  TallyRates     `json:"-" cbor:"tally_rates,omitzero"`
	Stats       queue.Stats    `json:"-" cbor:"stats"`
	Record      *Queue         `json:"-" cbor:"record,omitempty"`
	Policies    policy.Applied `json:"-" cbor:"policies,omitzero"`
	// Members are the nodes that have a copy or should have one.
	Members []ident.Node `json:"-" cbor:"members,omitempty"`
	// MayHaveStrayed is as in State.MayHaveStrayed.
	MayHaveStrayed bool `json:"-" cbor:"may_have_strayed,omitempty"`
	// HasRetries and HasKeys stand in for the Record in a brief list.
	HasRetries bool `json:"-" cbor:"has_retries,omitempty"`
	HasKeys    bool `json:"-" cbor:"has_keys,omitempty"`
}

// StopVerdict says what stopping some nodes now would make unavailable.
type StopVerdict struct {
	Safe  bool     `json:"safe"`
	Nodes []string `json:"nodes"`
	// Metadata says that the metadata group would lose its majority.
	Metadata bool `json:"metadata"`
	// Queues lists at most BlockedMax of the QueuesTotal that would lose theirs.
	Queues      []Blocked `json:"queues"`
	QueuesTotal int       `json:"queues_total"`
	Causes      Causes    `json:"-" cbor:"Causes,omitempty"`
	// Temporary counts the unreplicated queues there. They do not affect Safe.
	Temporary int `json:"temporary_queues"`
	// Leased says that the nodes now have a stop lease. Leaseholders are the other nodes that have one, on which the verdict does not rely.
	Leased       bool     `json:"leased" cbor:",omitempty"`
	Leaseholders []string `json:"leaseholders" cbor:",omitempty"`
}
