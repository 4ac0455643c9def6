// Package imports adds a file's definitions to a running cluster, under a hold on its vhosts (see meta.HoldPhase).
//
// The hold makes the order of the changes safe. This package decides what to send, and leaves out the policies that would
// drop messages because something else in the file was refused, or means something else here. It knows nothing of HTTP.
package imports

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// File is what could be read of a file of definitions.
type File struct {
	meta.Definitions
	Origin Origin
	// OriginVersion is the cluster version under which the policies governed the queues there.
	OriginVersion version.Number
	// IsExport says that a broker has written the file, and not a person.
	IsExport bool
	// Unread stand for the policies that could not be read.
	Unread []meta.Policy
	// Gaps stand for the parts of routes that could not be read.
	Gaps []Gap
	// Skipped says what is not taken over, and why.
	Skipped []string
}

// Cluster is what an import needs of its target.
type Cluster struct {
	Version version.Number
	// By names who imports, for the audit list.
	By string
	// Catalog reads all definitions.
	Catalog func() (*meta.Definitions, error)
	Do      func(meta.Command) (meta.Result, error)
	// Pause comes before each further request for a vhost that another file's import holds.
	Pause func() error
}

// importer is one run of an import.
type importer struct {
	File
	cluster Cluster
	vhosts  []string
	ticket  uint64
	// harmful are the policies that are left out whatever else is refused.
	harmful map[policyName]harm
	// meetsAbandoned is as in meta.Result.
	meetsAbandoned bool
	// incomplete is the last answer which said that a command was applied but is not in force yet. Such an answer does not list what was skipped.
	incomplete error
}

// Run imports a file, and returns its Skipped with whatever else was not taken over. It is safe to repeat. If it
// stops with an error, the vhosts stay held, unless the error says that nothing was imported or that the change is saved.
func Run(c Cluster, f File) (skipped []string, _ error) {
	in := &importer{File: f, cluster: c}
	err := in.run()
	if refused, ok := errors.AsType[refusal](err); ok {
		return nil, meta.Errorf(meta.Precondition, "nothing was imported: %w", refused.error)
	}
	if err != nil {
		return nil, fmt.Errorf("the import stopped part of the way, and is safe to repeat: %w", err)
	}
	if in.incomplete != nil {
		return nil, meta.Errorf(meta.Incomplete, "%v. %s", in.incomplete, in.skippedSoFar())
	}
	return in.Skipped, nil
}

// refusal is an error that comes before any change, other than a new and empty vhost.
type refusal struct{ error }

func (in *importer) run() (err error) {
	d := in.Definitions
	for _, q := range d.Queues {
		q.IsSpared = policy.Rules{Version: in.cluster.Version}.Spares(q.VHost, q.Name)
	}
	slices.SortStableFunc(d.Policies, byRank)
	if err := in.hold(claimsOf(&d)); err != nil {
		return err
	}
	existing := new(meta.Definitions)
	if len(d.Policies) > 0 || in.meetsAbandoned || in.mayShedUnrouted() {
		if existing, err = in.catalog(); err != nil {
			return err
		}
	}
	d.Policies = lastOfEachName(d.Policies)
	in.harmful = in.findHarmful(&d, existing)
	in.keepUnrouted(&d, existing)
	staged := in.likelyKept(d, existing)
	if err := in.stage(staged); err != nil {
		return err
	}
	if err := in.pauseLetters(existing, staged); err != nil {
		return err
	}
	if err := in.adopt(&d, existing); err != nil {
		return err
	}

	// Limits are late lest they refuse a queue, and permissions so that nobody is let in before the bindings exist.
	first := d
	first.VHosts, first.Policies, first.Limits, first.Permissions = nil, nil, nil, nil
	first.Bindings = downstreamFirst(d.Bindings, &d)
	var defaults map[string]policy.Defaults
	first.VHostLabels, defaults = withoutDefaults(d.VHostLabels, in.vhosts)
	if err := in.send(first); err != nil {
		return err
	}
	if err := in.leaveOutUnsafe(&d, existing); err != nil {
		return err
	}
	if err := in.send(meta.Definitions{Policies: lacking(d.Policies, staged), Limits: d.Limits, Permissions: d.Permissions}); err != nil {
		return err
	}
	leftOut := lacking(in.Policies, d.Policies)
	in.leaveOutDeliveryLimits(defaults, existing, slices.Concat(leftOut, where(d.Policies, isRefused), in.Unread))
	if err := in.commit(leftOut, defaults); err != nil || in.incomplete != nil {
		return err
	}
	return in.readBack(&d)
}

// hold makes the file's vhosts, and waits for its turn at those that it changes.
func (in *importer) hold(claims []meta.Claim) error {
	if err := in.send(meta.Definitions{VHosts: in.VHosts}); err != nil || len(claims) == 0 {
		return err
	}
	// Each import takes its vhosts in order, so no two wait for each other.
	parts := slices.Collect(slices.Chunk(claims, vhostsPerCommand))
	for _, part := range parts {
		ticket, err := in.claim(part)
		if err != nil {
			return err
		}
		in.ticket = ticket
		for _, claim := range part {
			in.vhosts = append(in.vhosts, claim.VHost)
		}
	}
	// The last ticket is good for every hold that is older. So none of the earlier ones may have passed to another file meanwhile.
	for _, part := range parts[:len(parts)-1] {
		if _, err := in.claim(part); err != nil {
			return err
		}
	}
	return nil
}

// vhostsPerCommand bounds the work and the bytes of a command that takes, commits or releases holds.
const vhostsPerCommand = 1000

// claim waits for its turn at some vhosts, and returns its ticket.
func (in *importer) claim(claims []meta.Claim) (uint64, error) {
	for {
		result, err := in.cluster.Do(meta.BeginImport{Claims: claims, By: in.cluster.By})
		if meta.KindOf(err) == meta.Precondition {
			return 0, in.withdraw(err)
		}
		in.meetsAbandoned = in.meetsAbandoned || result.MeetsAbandoned
		if err != nil || result.Ticket != 0 {
			return result.Ticket, err
		}
		if err := in.cluster.Pause(); err != nil {
			return 0, err
		}
	}
}

// withdraw follows a refusal. It gives up the holds that are not yet needed.
func (in *importer) withdraw(reason error) error {
	for vhosts := range slices.Chunk(in.vhosts, vhostsPerCommand) {
		_, failed := in.cluster.Do(meta.ReleaseHold{VHosts: vhosts, Ticket: in.ticket})
		if failed != nil && meta.KindOf(failed) != meta.Incomplete {
			return reason
		}
	}
	return refusal{reason}
}

// stage sends the policies, or withdraws if there is no room for them.
func (in *importer) stage(policies []meta.Policy) error {
	err := in.send(meta.Definitions{Policies: policies})
	if meta.KindOf(err) != meta.Precondition {
		return err
	}
	return in.withdraw(err)
}

// adopt takes over the exchanges that the first release left partly bound, if this may be the file that it was importing.
func (in *importer) adopt(d, existing *meta.Definitions) error {
	if !in.meetsAbandoned {
		return nil
	}
	finished, others := d.Finishes(existing)
	for _, x := range others {
		in.skip("exchange '%s' in vhost '%s' stays closed: an import of the first release left it partly bound, and this file does not continue its bindings. %s", x.Name, x.VHost, meta.HoldAdvice)
	}
	if len(finished) == 0 {
		return nil
	}
	return in.do(meta.Import{Ticket: in.ticket, Adopts: finished, By: in.cluster.By})
}

func (in *importer) commit(leftOut []meta.Policy, defaults map[string]policy.Defaults) error {
	without := map[string][]meta.PolicyName{}
	for _, p := range leftOut {
		without[p.VHost] = append(without[p.VHost], meta.PolicyName{VHost: p.VHost, Name: p.Name, Operator: p.Operator})
	}
	for vhosts := range slices.Chunk(in.vhosts, vhostsPerCommand) {
		commit := meta.CommitImport{VHosts: vhosts, Ticket: in.ticket, Defaults: map[string]policy.Defaults{}, By: in.cluster.By}
		for _, vhost := range vhosts {
			commit.Without = append(commit.Without, without[vhost]...)
			if own, has := defaults[vhost]; has {
				commit.Defaults[vhost] = own
			}
		}
		if err := in.do(commit); err != nil {
			return err
		}
	}
	return nil
}

// partsPerCall is how many commands that may overlap go to the cluster together.
const partsPerCall = 32

func (in *importer) send(d meta.Definitions) error {
	parts := meta.Import{Definitions: d, By: in.cluster.By, Ticket: in.ticket, Holds: in.vhosts}.Split()
	for len(parts) > 0 {
		call, count := parts[0], 1
		all := &call.Definitions
		for all.Queues, all.Bindings = slices.Clip(all.Queues), slices.Clip(all.Bindings); count < min(len(parts), partsPerCall) && call.MayOverlap(parts[count]); count++ {
			next := &parts[count].Definitions
			all.Queues, all.Bindings = append(all.Queues, next.Queues...), append(all.Bindings, next.Bindings...)
		}
		if err := in.do(call); err != nil {
			return err
		}
		parts = parts[count:]
	}
	return nil
}

func (in *importer) do(cmd meta.Command) error {
	result, err := in.cluster.Do(cmd)
	in.Skipped = append(in.Skipped, result.Skipped...)
	if meta.KindOf(err) == meta.Incomplete {
		in.incomplete, err = err, nil
	}
	return err
}

// catalog leaves out interim policies. The commit deletes those that stand for the file's own.
func (in *importer) catalog() (*meta.Definitions, error) {
	d, err := in.cluster.Catalog()
	if err != nil {
		return nil, err
	}
	return WithoutInterims(d), nil
}

// likelyKept returns the policies of d that will be set, unless a part of a route is refused.
func (in *importer) likelyKept(d meta.Definitions, existing *meta.Definitions) []meta.Policy {
	d.Policies = slices.Clone(d.Policies)
	if trial := in.trial(); trial.mayMisplace(d.Policies) {
		trial.skipMisplaced(&d, existing, nil)
	}
	return slices.DeleteFunc(d.Policies, isRefused)
}

// trial returns an importer that judges policies as this one does, and lists them apart.
func (in *importer) trial() *importer {
	return &importer{File: File{Origin: in.Origin, Unread: in.Unread}, harmful: in.harmful}
}

// leaveOutUnsafe takes the stranded and the misplaced policies out of d, once the routes have shown what is refused.
func (in *importer) leaveOutUnsafe(d, existing *meta.Definitions) error {
	var stranded map[policyName]string
	mayLackRoute := len(in.Skipped) > 0 || in.incomplete != nil || in.mayMisplace(d.Policies)
	if mayLackRoute && slices.ContainsFunc(d.Policies, drops) {
		made, err := in.catalog()
		if err != nil {
			return err
		}
		stranded = in.findStranded(*d, existing, made)
	}
	if len(stranded) > 0 || in.mayMisplace(d.Policies) {
		in.skipMisplaced(d, existing, stranded)
	}
	return nil
}

func (in *importer) skip(format string, args ...any) {
	in.Skipped = append(in.Skipped, fmt.Sprintf(format, args...))
}

// skippedSoFar is for an error, which takes the place of the list.
func (in *importer) skippedSoFar() string {
	const shownMax, advice = 20, "Repeat the import then, for the whole list of what was not taken over"
	if len(in.Skipped) == 0 {
		return advice
	}
	return fmt.Sprintf("%s. It has at least %d, beginning with: %s", advice, len(in.Skipped), strings.Join(in.Skipped[:min(len(in.Skipped), shownMax)], "; "))
}

// byRank orders policies as the first release does, since the names of its interim policies depend on that.
func byRank(a, b meta.Policy) int {
	turn := func(p meta.Policy) int {
		if p.Operator {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(turn(a), turn(b)), cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Name, b.Name))
}

// lastOfEachName returns the policies that no later one replaces.
func lastOfEachName(policies []meta.Policy) []meta.Policy {
	last := policiesByName(where(policies, func(p meta.Policy) bool { return !isRefused(p) }))
	return where(policies, func(p meta.Policy) bool { return isSame(p, last[nameOfPolicy(p)]) || isRefused(p) })
}

// lacking returns those of some policies whose names the others lack.
func lacking(policies, others []meta.Policy) []meta.Policy {
	byName := policiesByName(others)
	return where(policies, func(p meta.Policy) bool { _, has := byName[nameOfPolicy(p)]; return !has })
}
