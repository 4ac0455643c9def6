package admin

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// ProceedRequest is the body of POST /v1/proceed-without.
type ProceedRequest struct {
	// Nodes may be empty, to ask only what waits.
	Nodes []string `json:"nodes"`
	// Without AcceptRisk nothing is changed.
	AcceptRisk bool `json:"accept_risk,omitempty"`
}

// Proceeding is the document of POST /v1/proceed-without.
type Proceeding struct {
	// Proceeded says that the nodes which answered no longer wait for the named ones.
	Proceeded bool `json:"proceeded"`
	// Deferred, with that, says that they do so only once most of the metadata's voters answer, and still know the user.
	Deferred bool `json:"deferred,omitempty"`
	// VotersSilent says that most of the metadata's voters do not answer.
	VotersSilent bool `json:"voters_silent,omitempty"`
	// Awaited are all the nodes that were waited for, named or not.
	Awaited []Awaited `json:"awaited"`
	// Unreached are the other nodes that did not answer.
	Unreached []string `json:"unreached"`
	// Disks has the evidence on the running nodes whose disks are in doubt.
	Disks []DoubtedDisk `json:"disks"`
}

// DoubtedDisk is the evidence on whether one running node's disk has gone back in time.
type DoubtedDisk struct {
	Node string `json:"node"`
	// Witnesses counts the other machines that remember its last run. It has reached what each of them remembers.
	Witnesses int `json:"witnesses"`
	// LastWritten is the time of its last write before its node started, if that is known.
	LastWritten time.Time `json:"last_written,omitzero"`
	// Doubts lists what does not speak for it.
	Doubts []string `json:"doubts"`
}

// doubtedDisks has one item for each machine. Its cells share a disk, so each doubt on one of them counts.
func doubtedDisks(cluster *meta.Cluster, evidence []registrar.DiskEvidence) []DoubtedDisk {
	machines := map[ident.Machine]DoubtedDisk{}
	for _, e := range evidence {
		d := machines[e.Node.Machine()]
		d.Node, d.Witnesses = cluster.NodeName(e.Node), max(d.Witnesses, e.Witnesses)
		if at := time.UnixMilli(e.WrittenMillis).UTC(); e.WrittenMillis != 0 && at.After(d.LastWritten) {
			d.LastWritten = at
		}
		d.Doubts = web.List(slices.Compact(slices.Sorted(slices.Values(append(d.Doubts, e.Doubts()...)))))
		machines[e.Node.Machine()] = d
	}
	return web.List(slices.SortedFunc(maps.Values(machines), func(a, b DoubtedDisk) int { return strings.Compare(a.Node, b.Node) }))
}

// Awaited is what waits for one node.
type Awaited struct {
	Node     string `json:"node"`
	Copies   int    `json:"copies"`
	Metadata bool   `json:"metadata"`
	// OldDisk says that the node has answered, and lacks what it should have.
	OldDisk bool `json:"old_disk,omitempty"`
	// Erased says that it has answered that it has erased its copies, and nothing shows why.
	Erased bool `json:"erased,omitempty"`
	// OtherHistory says that the node has joined another history of the cluster, so that publishers are blocked.
	OtherHistory bool `json:"other_history,omitempty"`
}

// proceedWithout uses only the node table that this node has, since the metadata may be waiting too.
func (s *server) proceedWithout(r *http.Request) (any, error) {
	var req ProceedRequest
	if err := web.ReadStrict(r, &req); err != nil {
		return nil, err
	}
	if len(req.Nodes) == 0 && req.AcceptRisk {
		return nil, web.Errorf(http.StatusBadRequest, `give "nodes"`)
	}
	cluster := s.metadata.Cluster()
	survey, err := s.local.ProceedWithout(r.Context(), nil, "", nil)
	if err != nil {
		return nil, err
	}
	disks, err := survey.Waivable(cluster.Nodes, req.Nodes)
	if err != nil {
		return nil, err
	}
	if !req.AcceptRisk || len(disks) == 0 {
		return proceeding(cluster, survey, req.Nodes, false), nil
	}
	unconfirmed, err := unconfirmedUser(web.User(r), cluster, survey)
	if err != nil {
		return nil, err
	}
	survey, err = s.local.ProceedWithout(r.Context(), disks, requester(r), unconfirmed)
	doc := proceeding(cluster, survey, req.Nodes, true)
	doc.Deferred = unconfirmed != nil
	return doc, err
}

// unconfirmedUser does not go by this node's users, since it may have missed a revocation. A majority of the
// metadata's voters has not. It returns the caller's record if there is none to ask, and nil if the caller may proceed at once.
func unconfirmedUser(caller web.Caller, cluster *meta.Cluster, survey registrar.Survey) (*meta.User, error) {
	switch {
	case caller.Token != nil || caller.HoldsSecret:
	case survey.Later != nil && !survey.Later.Admit(caller.User):
		return nil, web.Errorf(http.StatusUnauthorized, "another node knows that user %q has been deleted, is no longer an administrator, or has another password", caller.Name)
	case !survey.HasMajorityOf(cluster.Voters):
		return &caller.User, nil
	}
	return nil, nil
}

func proceeding(cluster *meta.Cluster, survey registrar.Survey, named []string, proceeded bool) Proceeding {
	doc := Proceeding{Proceeded: proceeded, Awaited: []Awaited{}, Unreached: []string{}, Disks: doubtedDisks(cluster, survey.Disks)}
	doc.VotersSilent = !survey.HasMajorityOf(cluster.Voters)
	machines, sums := map[ident.Machine]Awaited{}, map[ident.Machine]registrar.Wait{}
	for n, wait := range survey.Waits {
		sum := sums[n.Machine()].Plus(wait)
		sums[n.Machine()] = sum
		machines[n.Machine()] = Awaited{Node: survey.Names[n], Copies: sum.Queues, Metadata: sum.Metadata, OldDisk: !sum.Silent && !sum.Erased, Erased: sum.Erased}
	}
	doc.Awaited = slices.AppendSeq(doc.Awaited, maps.Values(machines))
	for _, rival := range survey.Rivals {
		doc.Awaited = append(doc.Awaited, Awaited{Node: rival.ID.String(), OtherHistory: true})
	}
	slices.SortFunc(doc.Awaited, func(a, b Awaited) int { return strings.Compare(a.Node, b.Node) })
	for _, n := range survey.Silent {
		if name := cluster.NodeName(n); !slices.Contains(named, name) && !slices.Contains(doc.Unreached, name) {
			doc.Unreached = append(doc.Unreached, name)
		}
	}
	slices.Sort(doc.Unreached)
	return doc
}

// metadataWaits returns an error that says whom the metadata waits for, if it does.
func (s *server) metadataWaits() error {
	if message := s.health.Message(health.CopiesWaiting, registrar.MetadataSubject); message != "" {
		return &web.Error{Status: http.StatusServiceUnavailable, Code: web.CodeWaiting, Reason: message}
	}
	return nil
}

// withOperators returns the cluster as the logins of the routes that work without the
// metadata see it. Until the metadata has been heard, the users are those on this disk.
func withOperators(c *meta.Cluster) *meta.Cluster {
	if c == nil || c.HasUsers() {
		return c
	}
	remembered := *c
	remembered.Access = meta.ListedAccess{Users: c.Remembered}.Access()
	return &remembered
}
