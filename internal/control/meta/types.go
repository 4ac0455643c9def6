// Package meta is the cluster's metadata: nodes, queues, exchanges, users, and
// where each queue's copies are wanted.
//
// It holds only what is wanted. Where copies really are is known to each
// queue's own Raft group, and arrives here as a Report, for display and for
// "done". So no step writes to both, and nothing records a change in progress.
//
// State is a pure state machine: the same entries give the same state, the same
// results and the same snapshot bytes on every copy. Package controller feeds
// it, and package feed carries it to the nodes. Records are immutable once
// published: a change makes a new one, so pointers may cross goroutines.
package meta

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/verdict"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

// NodeState is how far a node is through retirement.
type NodeState uint8

// A Removed node is hidden from operators. Its record stays so that it still
// gets the feed if it returns, and erases its copies.
const (
	Active NodeState = iota
	Draining
	Drained
	Removed
)

func (s NodeState) String() string {
	return [...]string{"active", "draining", "drained", "removed"}[min(s, Removed)]
}

// Node is one disk's membership of the cluster.
type Node struct {
	ID    ident.Node `cbor:"1,keyasint,omitempty"`
	Name  string     `cbor:"2,keyasint,omitempty"`
	Rack  string     `cbor:"3,keyasint,omitempty"`
	Addr  string     `cbor:"4,keyasint,omitempty"`
	Boot  ident.Boot `cbor:"5,keyasint,omitempty"`
	State NodeState  `cbor:"6,keyasint,omitempty"`
	// Release is the version of the binary that its latest run has.
	Release string `cbor:"24,keyasint,omitempty"`
	// Versions are the cluster versions that that binary supports.
	Versions version.Range `cbor:"25,keyasint,omitzero"`
	// Down says that the metadata leader does not hear from it.
	Down bool `cbor:"7,keyasint,omitempty"`
	// Lost says that it stayed Down past the grace period, and is being replaced.
	Lost bool `cbor:"8,keyasint,omitempty"`
	// Relieved says that it is Down, and that a new machine has joined since, presumably in its place. It needs version.Third.
	Relieved bool `cbor:"72,keyasint,omitempty"`
	// Superseded says that another disk has its name now, or that it is a cell which was Replaced. If it runs all the same, it
	// takes part in its groups until they have moved, and serves no client.
	Superseded bool `cbor:"9,keyasint,omitempty"`
	// Erased says, if it is Drained, that it has been up and empty since its drain ended. It needs version.Sixth.
	Erased bool `cbor:"73,keyasint,omitempty"`
	// Vacant says that an operator has admitted the next disk to come under its name.
	Vacant bool `cbor:"22,keyasint,omitempty"`
	// ClaimedRack is the rack that it was started with, if that is not Rack.
	ClaimedRack string `cbor:"23,keyasint,omitempty"`
	// Zone is that of its rack, if it has one, and ClaimedZone is like ClaimedRack. Both need version.Third.
	Zone        string `cbor:"70,keyasint,omitempty"`
	ClaimedZone string `cbor:"71,keyasint,omitempty"`
	// Maintenance asks it to hand over leaders and clients, and holds off repair.
	Maintenance bool `cbor:"10,keyasint,omitempty"`
	// Full says that its disk is past its alarm, so that its copies are replaced where there is room.
	Full bool `cbor:"11,keyasint,omitempty"`
	// MayShareRacks says that its drain was allowed to put two copies of a queue in one rack.
	MayShareRacks bool `cbor:"30,keyasint,omitempty"`
	// Sick says that its machine is (package verdict), so that others lead its queues.
	Sick bool `cbor:"21,keyasint,omitempty"`
	// DeleteSetAside names, with spaces between, the directories that an operator last told it to delete.
	DeleteSetAside string `cbor:"20,keyasint,omitempty"`
	// Forfeits counts the exclusive queues that were taken from its connections, which may still be open. It then ends those.
	Forfeits uint64 `cbor:"41,keyasint,omitempty"`
	// StopLease, unless it is zero, says that this run was told that it may stop, and for how long that held. See SetStopLease.
	StopLease time.Duration `cbor:"50,keyasint,omitempty"`
	// Cell is its number on its machine. A first cell's LastCell is the highest number that its machine wants to have copies.
	// A Surplus cell is past that number. Replaced says that a further cell has given up its number, to another disk or
	// because it was surplus and empty. All four need version.Third: see cells.go.
	Cell     ident.Cell `cbor:"60,keyasint,omitempty"`
	LastCell ident.Cell `cbor:"61,keyasint,omitempty"`
	Replaced bool       `cbor:"62,keyasint,omitempty"`
	Surplus  bool       `cbor:"63,keyasint,omitempty"`
}

// Departing reports whether an operator has retired the node, or another disk has its name.
func (n Node) Departing() bool { return n.State != Active || n.Superseded }

// Unwanted reports whether the node's copies are to be moved elsewhere.
func (n Node) Unwanted() bool { return n.Departing() || n.Lost }

// Open reports whether the node can take a new copy now.
func (n Node) Open() bool { return !n.Unwanted() && !n.Down && !n.Full && !n.Maintenance }

// Hidden reports whether the node is left out of what operators see.
func (n Node) Hidden() bool { return n.State == Removed || n.Superseded }

// InitialConfig is what each of the queue's initial members starts from.
func (q *Queue) InitialConfig() member.Config {
	c := member.Initial(q.InitialMembers)
	for i, run := range q.InitialRuns {
		c.Members[i].AddedIn = run
	}
	return c
}

// Owner is the connection that an exclusive queue belongs to. Zero means none.
type Owner struct {
	Node       ident.Node
	Boot       ident.Boot
	Connection uint64
}

// Queue is the record of one declaration of a queue. The metadata group and each
// placement group have one too, without a name.
type Queue struct {
	Group      ident.Group
	VHost      string
	Name       string
	Durable    bool
	AutoDelete bool
	Owner      Owner
	// Closed says that the queue has ended, and that Name is no longer its own: see closed.go. It needs version.Fifth.
	Closed bool
	// Abandoned took its place for an exclusive queue before that version, and left it its name.
	Abandoned bool
	Args      amqp.Table
	Copies    int
	Settings  queue.Settings
	// Match names the policies that went into Settings, if any.
	policy.Match
	// FormerPolicies has a bit for the name of each policy that Match has lost. See MayHaveHad.
	FormerPolicies uint64
	// Revision grows with any change that holders must see.
	Revision uint64
	// SettingsSince has the revision that last changed each limit in Settings.
	SettingsSince queue.Since
	// Generation grows with each change of Desired. Settled is the last
	// generation that the group has carried out.
	Generation uint64
	Settled    uint64
	// Desired is where the copies are wanted, the preferred leader first.
	Desired []ident.Node
	// InitialMembers is Desired as it was at generation 1.
	InitialMembers []ident.Node
	// InitialRuns has the run of each that had last joined then. See member.Member.AddedIn.
	InitialRuns []ident.Boot
	// Leaving were once desired. It is cleared when the generation settles.
	Leaving []ident.Node
	// Shared names the placement group that decides the fields from Generation to Leaving, if there is one.
	Shared   Shared
	Recovery Recovery
	// Deleters counts the deletes that may have sent the queue a seal: see ExpectSeal. The deletion of its vhost
	// counts too, and so does an expiry that was taken away, which the queue may have heard of too late.
	Deleters uint64
	// VHostID tells its vhost from others that have had the same name. See State.VHostIDs.
	VHostID uint64
	// Renamed says that it was readmitted under a name, or in a vhost, that its applications do not know.
	Renamed bool
	// Declarer stands for the user whose Args gave it a dead-letter exchange, in a form that the broker reads. Only version.Fourth sets it.
	Declarer string
	// HidesAttempts says that it was declared under version.Third and stayed untyped. Most likely its application expects RabbitMQ's
	// default, a classic queue, so it adds x-delivery-count only if it has a delivery limit. Older untyped queues always do.
	HidesAttempts bool
	// Replicated says that it is not durable, and is kept as a durable queue is. Under version.Fourth all such queues are, unless they are exclusive.
	Replicated bool
	// IsSpared is as in policy.Queue.
	IsSpared bool
	// Unattended says that it lives only for consumers whose nodes have failed. It then takes
	// no share of a choosing exchange's messages (see routing.Unattended), nor of the vhost's limits.
	Unattended bool
}

// MayHaveHad reports whether a policy of this name may be, or ever have been, in the queue's Match. Names can share a bit, so only a no is certain.
func (q *Queue) MayHaveHad(policy string) bool {
	return slices.Contains(q.Match.Names(), policy) || q.FormerPolicies&policyBit(policy) != 0
}

func policyBit(name string) uint64 { return 1 << (crc32.ChecksumIEEE([]byte(name)) % 64) }

// lostPolicy returns the bit of a policy that another, or none, has replaced.
func lostPolicy(before, after string) uint64 {
	if before == "" || before == after {
		return 0
	}
	return policyBit(before)
}

// Exclusive reports whether the queue belongs to one connection.
func (q *Queue) Exclusive() bool { return q.Owner != Owner{} }

// Temporary reports whether the queue has one copy and dies with it.
func (q *Queue) Temporary() bool { return q.Exclusive() || !q.Durable && !q.Replicated }

// GoesWithItsNode reports whether the queue is temporary, and has no owner to go with. None does under version.Fourth.
func (q *Queue) GoesWithItsNode() bool { return q.Temporary() && !q.Exclusive() }

// EndsWith reports whether the queue is exclusive to a connection of n.
func (q *Queue) EndsWith(n ident.Node) bool {
	return q.Exclusive() && q.Owner.Node == n && !q.HasEnded()
}

// MovesFromStopping reports whether the queue is temporary, and must leave n before that stops in order.
func (q *Queue) MovesFromStopping(n ident.Node) bool {
	return q.Group != ident.MetaGroup && q.Temporary() && !q.EndsWith(n) && slices.Contains(q.Desired, n)
}

// MayHaveEnded reports whether only the queue itself can say that it still exists. The record outlives a seal of which the metadata has not heard.
func (q *Queue) MayHaveEnded() bool {
	return !q.Temporary() && (q.Deleters > 0 || q.AutoDelete || q.Settings.Expires > 0)
}

// IsHeldBy reports whether a node is among the Holders.
func (q *Queue) IsHeldBy(n ident.Node) bool {
	return slices.Contains(q.Desired, n) || slices.Contains(q.Leaving, n)
}

// Holders returns Desired, then Leaving.
func (q *Queue) Holders() []ident.Node {
	return append(q.Desired[:len(q.Desired):len(q.Desired)], q.Leaving...)
}

// HoldersAfter is Holders, for a copy that knows a committed configuration. Once a group has acted on this placement, it adds
// only desired nodes. So any other that is no member then is no more likely to get the group than one that was never a holder.
func (q *Queue) HoldersAfter(c member.Config) []ident.Node {
	if c.Generation != q.Generation || len(q.Leaving) == 0 {
		return q.Holders()
	}
	return slices.Concat(q.Desired, without(q.Leaving, func(n ident.Node) bool {
		return !slices.ContainsFunc(c.Members, func(m member.Member) bool { return m.Node == n })
	}))
}

// Name is the name of a queue, exchange or policy within its virtual host.
type Name struct {
	VHost string `cbor:"1,keyasint,omitempty"`
	Name  string `cbor:"2,keyasint,omitempty"`
}

// Compare orders names by their vhost first.
func (n Name) Compare(other Name) int {
	return cmp.Or(cmp.Compare(n.VHost, other.VHost), cmp.Compare(n.Name, other.Name))
}

// Exchange is a named router. The default exchange has no record.
type Exchange struct {
	VHost, Name                   string
	Type                          string
	Durable, AutoDelete, Internal bool
	Args                          amqp.Table
	// Alternate, if HasAlternate, takes what no binding matches. It comes from
	// Args or from a policy, so commands need not set it.
	Alternate    string
	HasAlternate bool
	// DelayQueue is as in delays.go. InitialMembers are that queue's, and are only in commands, where the controller fills them in.
	DelayQueue     ident.Group  `cbor:",omitempty"`
	InitialMembers []ident.Node `cbor:",omitempty"`
	// BindingsDueMillis is as in delays.go, in Unix time. Commands need not set it.
	BindingsDueMillis int64 `cbor:",omitempty"`
	// AskedForAt, here and in a Binding, is as in removal.go. Commands need not set it.
	AskedForAt uint64 `cbor:",omitempty"`
	// Doomed says that a DeleteExchange may be on its way, so a declare must reach the metadata. Commands need not set it.
	Doomed bool `cbor:",omitempty"`
	// Unfinished says that the import which made it has more bindings for it. Publishers are refused until then. Only an import sets it.
	Unfinished bool `cbor:",omitempty"`
	// Held says that the import which holds the vhost has made it. Publishers are refused until the hold opens it. Commands must not set it.
	Held bool `cbor:",omitempty"`
	// Stage, here and in a Binding, is as in stagedbindings.go. Commands must not set it.
	Stage uint64 `cbor:",omitempty"`
	// Redeclared says that an auto-delete exchange has been declared since its last new binding: see removal.go. Commands must not set it.
	Redeclared bool `cbor:",omitempty"`
	// DesertedAt is the AsOf of the last deletion by auto-delete that was left to a later command. Commands must not set it.
	DesertedAt uint64 `cbor:",omitempty"`
	// SparedAt is the AsOf of the deletion that ends its last grace: see removal.go. Commands must not set it.
	SparedAt uint64 `cbor:",omitempty"`
}

// Binding leads from an exchange to a queue or to another exchange.
type Binding struct {
	VHost       string `cbor:"1,keyasint,omitempty"`
	Source      string `cbor:"2,keyasint,omitempty"`
	Destination string `cbor:"3,keyasint,omitempty"`
	ToExchange  bool   `cbor:"4,keyasint,omitempty"`
	// Group is the destination queue's. Commands may leave it zero.
	Group      ident.Group `cbor:"5,keyasint,omitempty"`
	Key        string      `cbor:"6,keyasint,omitempty"`
	Args       amqp.Table  `cbor:"7,keyasint,omitzero"`
	AskedForAt uint64      `cbor:"8,keyasint,omitempty"`
	Stage      uint64      `cbor:"9,keyasint,omitempty"`
}

// Policy gives settings to the queues whose names match Pattern.
type Policy struct {
	VHost, Name string
	Pattern     string
	ApplyTo     string
	Priority    int
	Definition  amqp.Table
	// Operator marks an operator policy. Those have names of their own.
	Operator bool `cbor:",omitempty"`
}

// Definitions is the whole catalog.
type Definitions struct {
	Labels
	TopicPermissions []TopicPermission
	VHosts           []string
	Users            []User
	Permissions      []Permission
	Limits           []Limit
	Policies         []Policy
	Exchanges        []Exchange
	// Queues need only VHost, Name, Durable, AutoDelete and Args to be imported.
	Queues   []*Queue
	Bindings []Binding
	// Held has the claim on each vhost that is held. It and ImportsAsOf are only in a whole catalog that has been read. See ImportPlan for the latter.
	Held        []Claim `cbor:",omitempty"`
	ImportsAsOf uint64  `cbor:",omitempty"`
	// Restores too are only in such a catalog.
	Restores []*RestoreRun `cbor:",omitempty"`
	// VHostIDs are only in a catalog that is not whole. A leader of v0.4.0 leaves them out.
	VHostIDs map[string]uint64 `cbor:",omitempty"`
	// Access takes the place of the users, their permissions and their limits until ListUsers. A catalog that has been read has it unless it is whole.
	Access *Access `cbor:"-"`
	// AccessVersion takes the place of Access on the way to a node, which has its own. It needs version.Sixth.
	AccessVersion uint64 `cbor:",omitempty"`
	// Packed takes the place of Queues and Bindings until Unpack.
	Packed []byte `cbor:",omitempty"`
}

// Report is what one copy of a group says about itself. Unless it is Leading or
// Leaderless, only Group, Replica, Revision and Sealed are sent.
type Report struct {
	Group   ident.Group
	Replica ident.Replica
	// Revision is that of the record which this node has, or 0.
	Revision            uint64
	Leading, Leaderless bool
	Term                uint64
	Config              member.Config
	// Settled says that Config is its Generation's desired set, all caught up.
	Settled bool
	// Behind are the nodes whose voters could not help to commit now: they are away, lag or are filling.
	Behind []ident.Node
	// Moving says that a move is admitted and under way.
	Moving bool
	// Reason says why the move waits, and ReasonNode for whom.
	Reason     reconcile.Reason
	ReasonNode ident.Node
	// Awaited are the nodes without which a copy that has no leader cannot rejoin.
	Awaited          []ident.Node
	Bytes, BytesLeft int64
	// GrowthBytes and Load are as in placement.Queue, unless Load is UnknownLoad.
	GrowthBytes, Load int64
	Stats             queue.Stats
	// Only a leader sets Closed.
	Closed, Sealed bool
	// EndedLate is as in queue.Queue. With Sealed, it takes the place of Settled and Moving.
	EndedLate bool
	// Unattended is what the record should say. Only a leader sets it.
	Unattended bool
	// Outrun, unless zero, is the revision of the leader's settings. They are from entries that the metadata
	// has lost, or else from a record that is still on its way to this node.
	Outrun uint64
	// Lags says that the copy has yet to apply the settings of that record.
	Lags bool
	// Seats is set in the report of a shelf, and only there: see seats.go. It needs version.Sixth.
	Seats Seats
}

// UnknownLoad is reported by a leader that has yet to measure its queue.
const UnknownLoad = -1

// Vitals is what a node says about itself.
type Vitals struct {
	Copies, Leaders, Clients int
	Bytes                    int64
	// MissingBytes is all that its voters still have to fetch. Bytes does not include it.
	MissingBytes int64
	// These describe how it fetches the messages of its new copies: see fill.Service.Progress.
	FetchIsStuck, FetchIsFast, FetchIsActive bool `cbor:",omitempty"`
	// HoldsMetadata says that it has a copy of the metadata, which Copies does not count.
	HoldsMetadata bool
	// The disk's alarm starts when only DiskReserveBytes are free.
	DiskBytes, DiskFreeBytes, DiskReserveBytes int64
	// ClientLoad and LogGrowthBytes are as in placement.Node.
	ClientLoad, LogGrowthBytes int64
	Full                       bool
	// Pinned is the cluster version before which no binary starts on its disk.
	Pinned version.Number
	// Empty says that it has no copy, and has expunged the erased ones from its log.
	Empty bool
	// Refuses says that its disk refuses writes although it reports room, as without inodes. It needs version.Seventh.
	Refuses bool `cbor:",omitempty"`
	// CannotErase says that it has no copy, and gets nowhere with expunging them. It needs version.Seventh.
	CannotErase bool `cbor:",omitempty"`
	// Rejoining says that some of its copies cannot be counted on yet, after a restart.
	Rejoining  bool
	ConfirmP99 time.Duration
	Verdict    verdict.Verdict `cbor:",omitzero"`
	Storage    *Storage
	// Memory is given by a machine's first cell. The first release ignores it.
	Memory Memory `cbor:",omitzero"`
}
