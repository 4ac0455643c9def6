package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/server/admin"
)

// local shows the node to its HTTP handlers.
type local struct{ *node }

func (n local) Ready() error {
	// The ports open a moment after the reason to close them has gone. They are open while the node joins.
	if why := n.shutBecause.Load(); why != nil && *why != nil && *why != errJoining {
		return *why
	}
	return cmp.Or(n.unready(), n.anyImpaired())
}

func (n local) Inventory(ctx context.Context) ([]steward.Copy, error) {
	return fromEveryCell(n.node, func(cell *node) ([]steward.Copy, error) { return local{cell}.inventory(ctx) })
}

// inventory takes a few copies in each turn of the loop.
func (n local) inventory(ctx context.Context) (copies []steward.Copy, err error) {
	const perTurn = 250
	ids, err := onLoop(ctx, n.node, n.core.Steward.Queues)
	for part := range slices.Chunk(ids, perTurn) {
		some, err := onLoop(ctx, n.node, func() []steward.Copy { return n.core.Steward.Inventory(part) })
		if err != nil {
			return nil, err
		}
		copies = append(copies, some...)
	}
	slices.SortFunc(copies, steward.Copy.Compare)
	return copies, err
}

func (n local) StateHashes(ctx context.Context) ([]admin.StateHash, error) {
	return fromEveryCell(n.node, func(cell *node) ([]admin.StateHash, error) { return local{cell}.stateHashes(ctx) })
}

// stateHashes freezes one copy in each turn of the loop, and encodes it off the loop.
func (n local) stateHashes(ctx context.Context) (hashes []admin.StateHash, err error) {
	ids, err := onLoop(ctx, n.node, n.core.Steward.Queues)
	for _, id := range append(ids, ident.MetaGroup) {
		var h admin.StateHash
		parts, err := onLoop(ctx, n.node, func() iter.Seq[[]byte] {
			label, applied, parts := n.core.Raft.FreezeState(id)
			h = admin.StateHash{Group: id, VHost: label.VHost, Queue: label.Name, Applied: applied}
			return parts
		})
		if err != nil {
			return nil, err
		}
		if parts != nil {
			sum := sha256.New()
			for part := range parts {
				sum.Write(queue.SpelledOut(part))
			}
			h.SHA256 = fmt.Sprintf("%x", sum.Sum(nil))
			hashes = append(hashes, h)
		}
	}
	return hashes, err
}

func (n local) Explain(ctx context.Context, g ident.Group, nodes []ident.Node) (admin.Explanation, error) {
	answers, err := loop.Await(ctx, n.loop, func(done func([]steward.Testimony, error)) {
		n.core.Steward.Inquire(g, nodes, func(t []steward.Testimony) { done(t, nil) })
	})
	return explanation(answers, nodes, n.core.Feed.Cluster()), err
}

// explanation believes the leader, or failing that the copy that knows most.
func explanation(answers []steward.Testimony, asked []ident.Node, cluster *meta.Cluster) (e admin.Explanation) {
	var best steward.Testimony
	for _, t := range answers {
		if t.Leading && (!best.Leading || t.Term > best.Term) || !best.Leading && t.Config.Version > best.Config.Version {
			best = t
		}
		for _, event := range t.History {
			e.Recent = append(e.Recent, admin.ExplainedEvent{Time: time.UnixMilli(event.UnixMillis), Text: describe(event.Step, cluster)})
		}
	}
	slices.SortStableFunc(e.Recent, func(a, b admin.ExplainedEvent) int { return a.Time.Compare(b.Time) })
	hasAnswered := func(m member.Member) bool {
		return slices.ContainsFunc(answers, func(t steward.Testimony) bool { return t.Node == m.Node && t.Replica == m.Replica })
	}
	switch {
	case best.Leading:
		e.Leader = best.Node
	case best.Replica == 0:
		best.Next = reconcile.Step{Action: reconcile.Wait, Reason: reconcile.NoCopyReachable}
		for _, n := range asked {
			e.Copies = append(e.Copies, admin.CopyState{Node: n})
		}
	case len(answers) == len(asked) || best.Config.Majority(hasAnswered):
		best.Next.Action, best.Next.Reason = reconcile.Wait, cmp.Or(best.Next.Reason, reconcile.NoLeader)
	default:
		best.Next.Action, best.Next.Reason = reconcile.Wait, cmp.Or(best.Next.Reason, reconcile.NoMajority)
	}
	// To the others, a restarted copy that keeps silent only seems slow.
	for _, t := range answers {
		waits := t.Next.Reason == reconcile.Rejoining || t.Next.Reason == reconcile.OldDisks
		if waits && best.Next.Action == reconcile.Wait && (best.Next.Node == t.Node || !best.Leading) {
			best.Next = t.Next
		}
	}
	e.Next = describe(best.Next, cluster)
	for _, m := range best.Config.Members {
		c := admin.CopyState{Node: m.Node, Replica: m.Replica, Voter: m.MayVote()}
		if i := slices.IndexFunc(answers, func(t steward.Testimony) bool { return t.Replica == m.Replica }); i >= 0 {
			t := answers[i]
			c.Answered, c.Term, c.LastIndex, c.Lag = true, t.Term, t.LastIndex, max(best.LastIndex, t.LastIndex)-t.LastIndex
			c.LackingBytes = t.LackingBytes
		}
		e.Copies = append(e.Copies, c)
	}
	return e
}

func describe(s reconcile.Step, cluster *meta.Cluster) string {
	text := s.String()
	switch {
	case s.Node == 0 || cluster == nil:
		return text
	case strings.Contains(text, s.Node.String()):
		return strings.ReplaceAll(text, s.Node.String(), cluster.NodeName(s.Node))
	}
	return text + " on node " + cluster.NodeName(s.Node)
}

// Measure adds up the figures of the cells, apart from those in notAdded.
func (n local) Measure(ctx context.Context) (list []admin.Measurement, err error) {
	all, err := fromEveryCell(n.node, func(cell *node) ([]admin.Measurement, error) { return local{cell}.measure(ctx) })
	for _, m := range all {
		i := slices.IndexFunc(list, func(o admin.Measurement) bool { return o.Name == m.Name })
		switch combine := notAdded[m.Name]; {
		case i < 0:
			list = append(list, m)
		case combine != nil:
			list[i].Value = combine(list[i].Value, m.Value)
		default:
			list[i].Value += m.Value
		}
	}
	return list, err
}

// notAdded says how to combine the figures that the cells share, or of which the worst counts.
var notAdded = map[string]func(a, b float64) float64{
	"background_level": math.Min, "scrub_finished_timestamp_seconds": math.Min, "disk_free_bytes": math.Min, "disk_size_bytes": math.Max,
	"log_last_sync_seconds": math.Max, "memory_limit_bytes": math.Max, "secrets_accepted": math.Max, "cut_off": math.Max,
	"overload_seconds_total": math.Max,
}

func (n local) measure(ctx context.Context) ([]admin.Measurement, error) {
	return onLoop(ctx, n.node, func() (list []admin.Measurement) {
		add := func(name, help string, value float64) {
			list = append(list, admin.Measurement{Name: name, Help: help, Value: value})
		}
		c := n.core
		groups, moves, log, sessions := c.Raft.Stats(), c.Steward.Stats(), c.Log.Stats(), c.Sessions.Stats()
		transfers, files := c.Fill.Stats(), c.Cold.Stats()
		clients, peers := n.gateway.Load().Stats(), n.linkStats()

		add("connections", "Clients' connections to this node.", float64(clients.Connections))
		add("channels", "AMQP channels on this node.", float64(clients.Channels))
		devices := c.Devices.Stats()
		add("mqtt_connections", "Those of the connections that speak MQTT.", float64(devices.Connections))
		add("mqtt_takeovers_total", "MQTT connections closed because another had their client ID.", float64(devices.Takeovers))
		add("mqtt_wills_total", "MQTT wills that this node has sent.", float64(devices.Wills))
		add("messages_published_total", "Messages read from clients.", float64(clients.Published))
		add("messages_delivered_total", "Messages written to clients.", float64(clients.Delivered))
		add("slow_deliveries_flagged_total", "First deliveries flagged because their client was slow while memory was short.", float64(clients.FlaggedSlow))
		add("messages_confirmed_total", "Publishes that a queue saved.", float64(sessions.Confirmed))
		add("messages_nacked_total", "Publishes not known to be saved.", float64(sessions.Nacked))
		add("overload_seconds_total", "Time in which publishes were held back, because the cluster was slow to confirm them.", sessions.Overloaded.Seconds())
		add("unconfirmed_bytes", "Size of the publishes that wait for an answer.", float64(sessions.PendingBytes))

		add("groups", "Raft groups with a copy here.", float64(c.Raft.Copies()))
		add("groups_idle", "Those of them that are idle, and stored in compact form.", float64(c.Raft.Shelves().Seats()))
		add("group_wakes_total", "Times that such a copy was needed again.", float64(groups.Wakes))
		add("groups_led", "Raft groups led here.", float64(c.Leaders()))
		add("raft_proposals_total", "Entries proposed.", float64(groups.Proposals))
		add("raft_messages_total", "Messages sent between copies.", float64(groups.Messages))
		add("raft_campaigns_total", "Elections started.", float64(groups.Campaigns))
		add("snapshots_sent_total", "Snapshots offered to other copies.", float64(c.Raft.Stats().Offers))
		add("snapshot_received_bytes_total", "Message bodies received for moves.", float64(transfers.ReceivedBytes))
		add("snapshot_sent_bytes_total", "Message bodies sent for moves.", float64(transfers.SentBytes))

		add("led_moves_running", "Moves that this node has admitted.", float64(moves.Running))
		add("led_moves_waiting", "Moves that wait for admission here.", float64(moves.Waiting))
		background := c.Scheduler.Stats()
		add("background_level", "The rate of background work that clients are thought to leave. 1 is 200 moves or 64 MiB a second.", float64(background.Level))
		add("move_rate", "The moves a second that this node may start, or last could.", float64(background.MoveRate/sched.Steps(1)))
		for class, spent := range background.Spent {
			add("background_"+sched.Class(class).String()+"_seconds_total", "Background work of that class, in seconds at level 1.", float64(spent))
		}
		add("member_changes_total", "Membership changes proposed.", float64(moves.Changes))
		add("handovers_total", "Leadership handovers begun.", float64(moves.Handovers))

		add("log_disk_bytes", "Size of the log's files.", float64(log.DiskBytes))
		add("log_live_bytes", "What the log still needs of them.", float64(log.LiveBytes))
		add("log_written_bytes_total", "Bytes written to the log.", float64(log.WrittenBytes))
		add("log_syncs_total", "Syncs of the log.", float64(log.Syncs))
		add("log_last_sync_seconds", "Time that the last write and sync took.", log.LastSync.Seconds())
		add("log_damaged_entries_total", "Entries of the log that were found damaged.", float64(log.DamagedEntries))
		add("log_repaired_entries_total", "Those that were written again.", float64(log.RepairedEntries))
		add("disk_faults_total", "Errors of the data disk, and damage found on it.", float64(c.Disk.Faults()))
		add("scrub_read_bytes_total", "Bytes that the scrub has checked.", float64(c.Scrub.Bytes()))
		add("scrub_finished_timestamp_seconds", "When the scrub last finished a pass, or 0.", float64(max(c.Scrub.FinishedAt().Unix(), 0)))
		add("cold_bytes", "Size of the backlogs in cold files.", float64(files.Bytes))
		add("cold_pending_bytes", "Backlog that is yet to leave the log for cold files.", float64(files.PendingBytes))
		add("cold_damaged_bytes", "Damage in cold files that is not yet repaired.", float64(files.DamagedBytes))
		add("cold_written_bytes_total", "Bytes written to cold files.", float64(files.WrittenBytes))
		add("cold_read_bytes_total", "Bytes read from cold files.", float64(files.ReadBytes))
		add("cold_repaired_bytes_total", "Damage in cold files that other copies made good.", float64(files.RepairedBytes))
		add("disk_free_bytes", "Free space on the data disk.", float64(log.FreeBytes))
		add("disk_size_bytes", "Size of the data disk.", float64(log.TotalBytes))

		add("memory_limit_bytes", "The node's memory limit.", float64(n.config.MemoryBytes))
		add("memory_incoming_bytes", "What clients have sent, or begun to, and have not had answered.", float64(clients.HeldBytes))
		add("memory_sending_bytes", "Commands on their way from this node to queues.", float64(sessions.SendingBytes))
		add("memory_receiving_bytes", "Deliveries that wait for a client of this node, and the records of unacknowledged ones.", float64(sessions.ReceivingBytes))
		secrets := 1.0
		if n.acceptsOther.Load() {
			secrets = 2
		}
		add("secrets_accepted", "Cluster secrets that this node accepts: 2 during a rotation.", secrets)
		if certificate := n.certificate.Load(); certificate != nil {
			add("tls_certificate_expiry_timestamp_seconds", "When the node's certificate expires.", float64(certificate.Leaf.NotAfter.Unix()))
		}

		cutOff := 0.0
		if c.CutOff() {
			cutOff = 1
		}
		add("cut_off", "1 while this node turns clients away because it cannot reach its cluster.", cutOff)
		add("peers_watched", "Nodes that this one exchanges heartbeats with.", float64(c.Mesh.Links()))
		add("peers_relayed", "Nodes that this one reaches only through another.", float64(len(c.Mesh.Detours(0))))
		add("peer_relayed_bytes_total", "Bytes passed on between other nodes.", float64(c.Mesh.RelayedBytes()))
		add("peer_links", "Open connections to other nodes.", float64(peers.Links))
		add("peer_writes_total", "Writes to other nodes.", float64(peers.Writes))
		add("peer_sent_bytes_total", "Bytes sent to other nodes.", float64(peers.SentBytes))
		add("peer_received_bytes_total", "Bytes received from other nodes.", float64(peers.ReceivedBytes))
		return list
	})
}
