package rabbit

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/imports"
)

// This file judges files of definitions without a cluster, for `drover migrate` and the dry run of a restore.

func readSections(sections map[string]json.RawMessage, active version.Number) (*importer, meta.Definitions) {
	in := &importer{sections: maps.Clone(sections), version: active, Imported: Imported{Read: map[string]int{}}}
	return in, in.definitions()
}

// ReadFile returns what an import would make of the sections of a file, apart from the defaults of its vhosts.
func ReadFile(sections map[string]json.RawMessage) imports.File {
	in, d := readSections(sections, version.Supported.Newest)
	rules := policy.RulesIn(sections)
	for _, q := range d.Queues {
		q.IsSpared = rules.Spares(q.VHost, q.Name)
	}
	return imports.File{Definitions: d, OriginVersion: rules.Version, Origin: in.origin, IsExport: in.file.namesRelease, Unread: in.unread, Gaps: in.gaps, Skipped: in.Skipped}
}

// Governing is imports.Governing for an export.
func Governing(sections map[string]json.RawMessage) func(vhost, queue, named string) []amqp.Table {
	return imports.Governing(ReadFile(sections))
}

// Compare is imports.Compare for two exports.
func Compare(source, target map[string]json.RawMessage) map[[2]string]imports.Difference {
	return imports.Compare(ReadFile(source), ReadFile(target))
}

// QuarantineQueue is listed among the queues, but is in no export.
const QuarantineQueue = meta.QuarantineQueue

// RefusedByRabbitMQ lists those policies of Drover's export for which the RabbitMQ that has exported existing refuses an import.
func RefusedByRabbitMQ(file, existing map[string]json.RawMessage) (refused []string) {
	f, target := ReadFile(file), imports.OriginOf(existing)
	for _, p := range f.Policies {
		if key := target.UnknownKey(p); key != "" && !f.Origin.IsRabbitMQ {
			refused = append(refused, fmt.Sprintf("policy '%s' in vhost '%s': RabbitMQ does not know the key %s, and no message is moved until that is taken out", p.Name, p.VHost, key))
		}
	}
	return refused
}

// rehearsalNode is the only node of a rehearsal's metadata.
const rehearsalNode = 1

// Predict returns the answer to an import of file, in a cluster of some version that has exported existing, and the cluster's next export.
// It runs the real import on metadata of its own, and so changes nothing.
func Predict(existing, file map[string]json.RawMessage, active version.Number) (answer Imported, after map[string]json.RawMessage, err error) {
	state := meta.Bootstrap(1, meta.Node{ID: rehearsalNode, Versions: version.Supported}, meta.User{Name: "rehearsal"})
	finished := maps.Clone(existing)
	maps.DeleteFunc(finished, func(name string, _ json.RawMessage) bool { return unfinishedReasons[name] != "" })
	if _, err := rehearseOn(state, finished, version.Supported.Newest); err != nil {
		return answer, nil, err
	}
	// Whatever import the export shows has stopped long ago. Only the names of what it has left matter, so a refusal here is of no account.
	for _, p := range interimsIn(existing) {
		p.Definition = amqp.Table{"queue-mode": "default"}
		_, _ = state.Perform(meta.Entry{}, meta.PutPolicy{Policy: p})
	}
	var held []heldNote
	_ = json.Unmarshal(existing[heldSection], &held)
	_, _ = state.Perform(meta.Entry{}, meta.BeginImport{Claims: each(held, func(n heldNote) meta.Claim { return meta.Claim{VHost: n.Name, File: n.File} })})
	if answer, err = rehearseOn(state, file, active); err != nil {
		return answer, nil, err
	}
	made, rules := state.Definitions(true), policy.RulesIn(existing)
	made.Queues = each(made.Queues, func(rehearsed *meta.Queue) *meta.Queue { // In the rehearsal all of them are new.
		q := *rehearsed
		q.IsSpared = rules.Spares(q.VHost, q.Name)
		return &q
	})
	text, err := json.Marshal(exportOf(made, active, true, true))
	if err == nil {
		err = json.Unmarshal(text, &after)
	}
	return answer, after, err
}

// PredictImport is Predict for whole files, in a cluster of the version that its export names.
func PredictImport(existing, file json.RawMessage) (skipped []string, after json.RawMessage, err error) {
	var has, wanted map[string]json.RawMessage
	if err := errors.Join(json.Unmarshal(existing, &has), json.Unmarshal(file, &wanted)); err != nil {
		return nil, nil, err
	}
	answer, sections, err := Predict(has, wanted, policy.RulesIn(has).Version)
	if err == nil {
		after, err = json.Marshal(sections)
	}
	return answer.Skipped, after, err
}

func rehearseOn(state *meta.State, sections map[string]json.RawMessage, active version.Number) (Imported, error) {
	in, d := readSections(sections, active)
	for _, q := range d.Queues {
		q.InitialMembers = []ident.Node{rehearsalNode}
	}
	for i := range d.Exchanges {
		d.Exchanges[i].InitialMembers = []ident.Node{rehearsalNode}
	}
	err := in.run(d, imports.Cluster{
		Version: active,
		Catalog: func() (*meta.Definitions, error) { return state.Definitions(true), nil },
		Do:      func(cmd meta.Command) (meta.Result, error) { return state.Perform(meta.Entry{Time: time.Now()}, cmd) },
	})
	return in.Imported, err
}
