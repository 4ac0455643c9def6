package admin

import (
	"context"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/control/wreck"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// Local is what only the node itself knows. Its methods are called from HTTP
// handlers, on any goroutine; those that take a context may block.
type Local interface {
	rabbit.Local
	// Inventory lists the node's queue copies, without the metadata group's.
	Inventory(ctx context.Context) ([]steward.Copy, error)
	StateHashes(context.Context) ([]StateHash, error)
	// Explain asks a group's copies on the given nodes how they are.
	Explain(ctx context.Context, g ident.Group, nodes []ident.Node) (Explanation, error)
	// Recover asks a group's copies on the given nodes what a recovery from a
	// minority would mean, and carries it out if it has consent.
	Recover(ctx context.Context, q *meta.Queue, nodes []ident.Node, consent Consent) (Recovery, error)
	// ProceedWithout asks every node what its copies wait for, and has them stop waiting
	// for the given disks, if any. by names who accepted the risk. unconfirmed is that user if no majority has confirmed it, or else nil.
	ProceedWithout(ctx context.Context, disks []ident.Node, by string, unconfirmed *meta.User) (registrar.Survey, error)
	// AskCopy puts a question of `drover salvage` to any node.
	AskCopy(ctx context.Context, n ident.Node, q wreck.Question) wreck.Answer
	// AskForBackup puts a question of `drover backup` to any node. The answer is empty if that is silent.
	AskForBackup(context.Context, ident.Node, queuehost.BackupQuestion) (queuehost.BackupAnswer, error)
	// Measure returns the node's own metrics. Their number must not grow with queues.
	Measure(ctx context.Context) ([]Measurement, error)
	// Totals returns the counts of each of its cells.
	Totals(context.Context) ([]traffic.Totals, error)
}

// Consent is an operator's acceptance of loss. The zero value is none.
type Consent struct {
	By            string
	RecreateEmpty bool
}

// Explanation is what a queue's copies say about themselves.
type Explanation struct {
	Leader ident.Node
	Copies []CopyState
	// Next is the next step, or why it waits.
	Next   string
	Recent []ExplainedEvent
}

// CopyState is one copy's answer.
type CopyState struct {
	Node                 ident.Node
	Replica              ident.Replica
	Voter, Answered      bool
	Term, LastIndex, Lag uint64
	LackingBytes         int64
}

// Measurement is the present value of one metric.
type Measurement struct {
	// Name is given the prefix "drover_". One that ends in "_total" is a counter.
	Name, Help string
	Value      float64
}

// Replicas is the document of /v1/replicas and of `drover inspect`.
type Replicas struct {
	Replicas []Replica `json:"replicas"`
}

// StateHashes is the document of /v1/state-hashes.
type StateHashes struct {
	Copies []StateHash `json:"copies"`
}

// StateHash sums up one copy. Copies of a group that have applied the same entries have the same hash,
// whichever release they run. The metadata's has no vhost.
type StateHash struct {
	Group   ident.Group `json:"group"`
	VHost   string      `json:"vhost"`
	Queue   string      `json:"queue"`
	Applied uint64      `json:"applied"`
	SHA256  string      `json:"sha256"`
}

// Replica is a steward.Copy with its nodes named.
type Replica struct {
	VHost   string   `json:"vhost"`
	Queue   string   `json:"queue"`
	Role    string   `json:"role"`
	Voters  []string `json:"voters"`
	Applied uint64   `json:"applied"`
	Bytes   int64    `json:"bytes"`
}

// NewReplicas names the nodes in an inventory. A node for which name returns
// "" is shown by its ID.
func NewReplicas(copies []steward.Copy, name func(ident.Node) string) Replicas {
	doc := Replicas{Replicas: make([]Replica, 0, len(copies))}
	for _, c := range copies {
		doc.Replicas = append(doc.Replicas, Replica{c.VHost, c.Queue, c.Role, nodeNames(c.Voters, name), c.Applied, c.Bytes})
	}
	return doc
}

func nodeNames(nodes []ident.Node, name func(ident.Node) string) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		if names[i] = name(n); names[i] == "" {
			names[i] = n.String()
		}
	}
	return names
}
