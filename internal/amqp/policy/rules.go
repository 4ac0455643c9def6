package policy

import (
	"encoding/json"
	"slices"

	"github.com/drover-mq/drover/internal/base/version"
)

// RulesKey is where an export has its Rules. Imports pass over it.
const RulesKey = "policy_rules"

// Rules are what Set.Govern needs to know of a cluster, beside its definitions. An export has them from version.Fourth on.
type Rules struct {
	Version version.Number `json:"cluster_version"`
	// Unspared has, by vhost and in order, the queues that are too old to be spared. It leaves out the untyped ones, which no policy spares.
	Unspared map[string][]string `json:"unspared_queues,omitempty"`
}

// RulesOf describes a cluster of some version that has these queues.
func RulesOf(active version.Number, queues []Queue) Rules {
	r := Rules{active, map[string][]string{}}
	for _, q := range queues {
		if !q.IsSpared && !q.IsUntyped() {
			r.Unspared[q.VHost] = append(r.Unspared[q.VHost], asInJSON(q.Name))
		}
	}
	for _, names := range r.Unspared {
		slices.Sort(names)
	}
	return r
}

// asInJSON replaces each byte that is not UTF-8.
func asInJSON(name string) string { return string([]rune(name)) }

// RulesIn reads the sections of a file.
func RulesIn(sections map[string]json.RawMessage) Rules {
	r := Rules{Version: version.Third}
	_ = json.Unmarshal(sections[RulesKey], &r) // A file without them is of a broker that spares no queue.
	return r
}

// Spares returns the IsSpared of a queue that the cluster has, or would make.
func (r Rules) Spares(vhost, name string) bool {
	_, isOld := slices.BinarySearch(r.Unspared[vhost], asInJSON(name))
	return r.Version >= version.Fourth && !isOld
}
