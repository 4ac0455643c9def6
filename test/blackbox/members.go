package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Status is the document at /v1/status.
type Status struct {
	Converged      bool
	MetadataLeader string `json:"metadata_leader"`
	Warnings       []struct{ Code, Message string }
	Nodes          []NodeStatus
	Blocked        []struct{ Queue, Reason string }
}

// NodeStatus is one node in a Status.
type NodeStatus struct {
	Name, Rack, State string
	Live              bool
	MetadataVoter     bool `json:"metadata_voter"`
}

// Placement is one queue at /v1/queues.
type Placement struct {
	Name, Leader              string
	Desired, Voters, Learners []string
}

// Replica is one copy at /v1/replicas.
type Replica struct {
	Queue, Role string
	Voters      []string
	Applied     uint64
}

// A Snapshot sets what metadata says beside what each node says of itself.
type Snapshot struct {
	Rule     string // ruleMembers after a heal, ruleDrained when a drain has just said it is done
	At       time.Duration
	Errors   []string
	Status   Status
	Queues   []Placement
	Replicas map[string][]Replica // by running node
	Declared []string             // queues that must exist
	Retired  []string             // nodes that must hold nothing
	Reached  map[string]uint64    // by queue, an index that some copy had applied earlier
	Churning bool                 // short-lived queues are coming and going, and are not judged
}

const copiesPerQueue = 3

// groupSizes names the queues that ask for another number of copies.
var groupSizes = map[string]int{"one-copy": 1, "five-copies": 5}

func copiesWanted(queue string) int { return cmp.Or(groupSizes[queue], copiesPerQueue) }

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// flaws lists the ways in which the snapshot breaks its rule.
func (s Snapshot) flaws() []string {
	flaws := slices.Clone(s.Errors)
	flaw := func(format string, args ...any) { flaws = append(flaws, fmt.Sprintf(format, args...)) }
	for _, n := range s.Status.Nodes {
		if slices.Contains(s.Retired, n.Name) && (n.State != "drained" || n.MetadataVoter) {
			flaw("retired node is %+v", n)
		}
	}
	holders := map[string][]string{}
	for _, node := range slices.Sorted(maps.Keys(s.Replicas)) {
		for _, r := range s.Replicas[node] {
			if slices.Contains(s.Retired, node) {
				flaw("retired %s holds %+v", node, r)
			}
			if r.Role != "learner" || s.Rule == ruleMembers {
				holders[r.Queue] = append(holders[r.Queue], node)
			}
		}
	}
	if s.Rule == ruleDrained {
		// Balancing may go on after a drain, so only the count is certain.
		for _, q := range s.Declared {
			if len(holders[q]) < copiesWanted(q) {
				flaw("%s has voters only on %v", q, holders[q])
			}
		}
		return flaws
	}
	if !s.Status.Converged {
		flaw("not converged; blocked: %v", s.Status.Blocked)
	}
	for _, q := range s.Declared {
		if !slices.ContainsFunc(s.Queues, func(p Placement) bool { return p.Name == q }) {
			flaw("%s is not listed", q)
		}
	}
	for _, q := range s.Queues {
		if s.judges(q.Name) {
			flaws = append(flaws, s.queueFlaws(q, holders[q.Name])...)
		}
		delete(holders, q.Name)
	}
	for _, q := range slices.Sorted(maps.Keys(holders)) {
		if s.judges(q) {
			flaw("%v hold %s, which metadata does not list", holders[q], q)
		}
	}
	return flaws
}

func (s Snapshot) judges(queue string) bool { return !s.Churning || !strings.HasPrefix(queue, "churn") }

func (s Snapshot) queueFlaws(q Placement, holders []string) (flaws []string) {
	if len(q.Desired) != copiesWanted(q.Name) || !sameSet(q.Desired, q.Voters) || len(q.Learners) > 0 || !sameSet(q.Desired, holders) {
		return []string{fmt.Sprintf("%+v is held by %v", q, holders)}
	}
	used, usable := map[string]bool{}, map[string]bool{}
	for _, n := range s.Status.Nodes {
		if n.State == "active" && n.Live {
			usable[n.Rack] = true
		}
		if slices.Contains(q.Voters, n.Name) {
			used[n.Rack] = true
		}
	}
	if len(used) < min(copiesWanted(q.Name), len(usable)) {
		flaws = append(flaws, fmt.Sprintf("%+v spans %d of %d racks", q, len(used), len(usable)))
	}
	for _, node := range holders {
		for _, r := range s.Replicas[node] {
			if r.Queue == q.Name && (r.Role == "learner" || !sameSet(r.Voters, q.Desired) || r.Applied < s.Reached[q.Name]) {
				flaws = append(flaws, fmt.Sprintf("%s has %+v; want voters %v and index %d", node, r, q.Desired, s.Reached[q.Name]))
			}
		}
	}
	return flaws
}
