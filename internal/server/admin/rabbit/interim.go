package rabbit

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

// An import keeps one rule. Each queue and exchange is under the policies that it had, or under those that it is to end with, which lack
// their limits at first. Nothing that exists is changed until the fallback routes are complete.
//
// A policy may be shared, so no order of the file's policies can always do that. Where none does, the import gives the queue or the exchange
// an interim policy, which is a copy of its final one for that name alone. It outranks all others, and is withdrawn once those are set.

func isInterim(p meta.Policy) bool { return strings.HasPrefix(p.Name, meta.InterimPrefix) }

// interimPrefixes returns, by vhost, how the names of a file's interim policies begin. That tells them from those of a file with other policies.
func interimPrefixes(ranked []meta.Policy) map[string]string {
	texts, prefixes := map[string][]byte{}, map[string]string{}
	for _, p := range ranked {
		texts[p.VHost] = fmt.Appendf(texts[p.VHost], "%q %q %q %d %t %v\n", p.Name, p.Pattern, p.ApplyTo, p.Priority, p.Operator, p.Definition)
	}
	for vhost, text := range texts {
		sum := sha256.Sum256(text)
		prefixes[vhost] = fmt.Sprintf("%s%x.", meta.InterimPrefix, sum[:4])
	}
	return prefixes
}

func withoutInterims(d *meta.Definitions) *meta.Definitions {
	rest := *d
	rest.Policies = where(d.Policies, func(p meta.Policy) bool { return !isInterim(p) })
	return &rest
}

// InterimSection is where an export lists the interim policies. It is absent if there are none.
const InterimSection = "unfinished_import"

// UnboundSection is where it lists the exchanges that an import has yet to bind in full.
const UnboundSection = "unfinished_exchanges"

type interimNote struct {
	VHost    string `json:"vhost"`
	Name     string `json:"name"`
	Pattern  string `json:"pattern"`
	ApplyTo  string `json:"apply-to"`
	Operator bool   `json:"operator"`
}

func newInterimNote(p meta.Policy) interimNote {
	return interimNote{p.VHost, p.Name, p.Pattern, p.ApplyTo, p.Operator}
}

// interimsIn returns the interim policies that an export lists, without their terms.
func interimsIn(sections map[string]json.RawMessage) []meta.Policy {
	var notes []interimNote
	_ = json.Unmarshal(sections[InterimSection], &notes) // An import's skipRest lists each.
	return each(notes, func(n interimNote) meta.Policy {
		return meta.Policy{VHost: n.VHost, Name: n.Name, Pattern: n.Pattern, ApplyTo: n.ApplyTo, Operator: n.Operator}
	})
}

// A subject is a queue or an exchange, and one of its two places for a policy.
type subject struct {
	policy.Queue         // An exchange has only a vhost and a name.
	isExchange, operator bool
}

func subjectsOf(d *meta.Definitions) (all []subject) {
	for _, q := range d.Queues {
		all = append(all, subject{Queue: declarationOf(q)}, subject{Queue: declarationOf(q), operator: true})
	}
	for _, x := range d.Exchanges {
		all = append(all, subject{Queue: policy.Queue{VHost: x.VHost, Name: x.Name}, isExchange: true})
	}
	return all
}

func (s subject) kind() string {
	if s.isExchange {
		return "exchange"
	}
	return "queue"
}

func (t *transition) interimName(s subject) policyName {
	kind := s.kind() + "."
	name := t.prefixes[s.VHost] + kind + s.Name
	if len(name) > amqp.ShortStringMax {
		name = fmt.Sprintf("%s%s%x", t.prefixes[s.VHost], kind, sha256.Sum256([]byte(s.Name)))
	}
	return policyName{s.VHost, name, s.operator}
}

// terms returns the keys of a policy that concern the subject.
func (s subject) terms(p meta.Policy) amqp.Table {
	terms := maps.Clone(p.Definition)
	maps.DeleteFunc(terms, func(key string, _ any) bool { return key == idleKey || (key == "alternate-exchange") != s.isExchange })
	return terms
}

// rules are the policies of some moment. Of two with the same name, the later counts.
type rules struct {
	side
	byName map[policyName]meta.Policy
}

func newRules(policies ...[]meta.Policy) rules {
	all := slices.Concat(policies...)
	return rules{newSide(origin{}, all, nil), policiesByName(all)}
}

func (r rules) set(p meta.Policy) {
	r.policies[p.VHost], r.byName[nameOfPolicy(p)] = r.policies[p.VHost].With(standIn(p)), p
}

// of returns the zero Policy if the subject has none.
func (r rules) of(s subject) meta.Policy {
	var m policy.Match
	if s.isExchange {
		m, _ = r.policies[s.VHost].MatchExchange(s.Name)
	} else {
		m, _ = r.policies[s.VHost].MatchQueue(s.Queue)
	}
	if s.operator {
		return r.byName[policyName{s.VHost, m.OperatorPolicy, true}]
	}
	return r.byName[policyName{s.VHost, m.Policy, false}]
}

// transition is an import's way from the policies that exist to those of its file.
type transition struct {
	// policies and subjects are those that exist by now. The interim policies are apart.
	policies []meta.Policy
	subjects []subject
	// interims include any that an interrupted import of the same policies has left.
	interims map[policyName]meta.Policy
	prefixes map[string]string
	priority int
	// begun has the vhosts in which that import was under way, and so had been found to fit.
	begun map[string]bool
}

// newTransition refuses to go past the interim policies of another file, since only that file has what they stand for.
func newTransition(d, existing *meta.Definitions) (*transition, error) {
	t := &transition{policies: withoutInterims(existing).Policies, subjects: subjectsOf(existing), prefixes: interimPrefixes(d.Policies), begun: map[string]bool{}}
	for _, p := range slices.Concat(t.policies, d.Policies) {
		t.priority = max(t.priority, p.Priority, p.Priority+1) // The sum may overflow.
	}
	left := where(existing.Policies, func(p meta.Policy) bool { return isInterim(p) && t.prefixes[p.VHost] != "" })
	// Another file's marker governs nothing. It stays, and warns, until that import ends.
	left = where(left, func(p meta.Policy) bool {
		return p.Pattern != meta.MarkerPattern || strings.HasPrefix(p.Name, t.prefixes[p.VHost])
	})
	for _, p := range left {
		if !strings.HasPrefix(p.Name, t.prefixes[p.VHost]) {
			return nil, refusal{meta.Errorf(meta.Precondition, "nothing was imported, since an import of other policies into vhost '%s' has not finished. %s", p.VHost, meta.InterimAdvice)}
		}
		t.begun[p.VHost] = true
	}
	t.interims = policiesByName(left)
	return t, nil
}

// fingerprint tells the file's policies from those of other files.
func (t *transition) fingerprint() string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, t.prefixes))) // A map is printed in order.
}

// refusal is an error that comes before any change.
type refusal struct{ error }

// interim returns, and notes, the interim policy for a subject that is to end with final.
func (t *transition) interim(s subject, final meta.Policy, keepTTL bool) meta.Policy {
	name := t.interimName(s)
	p := meta.Policy{VHost: s.VHost, Name: name.name, Pattern: "^" + regexp.QuoteMeta(s.Name) + "$", ApplyTo: "queues", Priority: t.priority, Definition: s.terms(final), Operator: s.operator}
	if s.isExchange {
		p.ApplyTo = "exchanges"
	}
	t.interims[name] = withoutLimits(p, keepTTL)
	return t.interims[name]
}

// foresee returns the room that the import will need for some policies and their interim ones, or says why it could not set those.
func (t *transition) foresee(kept, existing []meta.Policy) ([]meta.Need, error) {
	trial := *t
	trial.interims = maps.Clone(t.interims)
	interims, _ := trial.afterRoutes(kept)
	if err := checkInterims(interims); err != nil {
		return nil, err
	}
	old, byVHost := policiesByName(existing), map[string]meta.Need{}
	for _, p := range slices.AppendSeq(slices.Clone(kept), maps.Values(trial.interims)) {
		if need := byVHost[p.VHost]; !t.begun[p.VHost] {
			if need.Add(p, old[nameOfPolicy(p)]); need != (meta.Need{}) {
				need.VHost = p.VHost
				byVHost[p.VHost] = need
			}
		}
	}
	return each(slices.Sorted(maps.Keys(byVHost)), func(vhost string) meta.Need { return byVHost[vhost] }), nil
}

// checkInterims finds an interim policy that cannot be set, as for a name that is not UTF-8.
func checkInterims(interims []meta.Policy) error {
	for _, p := range interims {
		if _, err := p.Compile(); err != nil {
			return fmt.Errorf("a queue or an exchange of vhost '%s' could fall to a wrong policy meanwhile, and its interim policy %q cannot be set (%w). "+
				"Delete it, or set the policies by hand", p.VHost, p.Name, err)
		}
	}
	return nil
}

const markerName = "unfinished"

// skippedMarker matches what is said of a marker whose vhost does not exist. That is said of the file's own policies too.
var skippedMarker = regexp.MustCompile(`^policy '` + regexp.QuoteMeta(meta.InterimPrefix) + `\w+\.` + markerName + `' `)

// markers returns, and notes, an interim policy for each vhost in which one of some policies is to be set without the limits of its final form.
// It governs nothing. If the import stops, it makes the status and an export say so.
func (t *transition) markers(set, final []meta.Policy) (markers []meta.Policy) {
	last, isMarked := policiesByName(final), map[string]bool{}
	for _, p := range set {
		if whole := last[nameOfPolicy(p)]; drops(whole) && !isSame(p, whole) && !isMarked[p.VHost] {
			marker := meta.Policy{VHost: p.VHost, Name: t.prefixes[p.VHost] + markerName, Pattern: meta.MarkerPattern, ApplyTo: "queues", Definition: amqp.Table{idleKey: "default"}}
			isMarked[p.VHost], t.interims[nameOfPolicy(marker)], markers = true, marker, append(markers, marker)
		}
	}
	return markers
}

// beforeRoutes returns the policies to set before the fallback routes are made, so that what is new on those starts with its final terms.
// They are the file's own, without limits, where those govern nothing that exists, and interim policies otherwise.
func (t *transition) beforeRoutes(kept []meta.Policy, routes *meta.Definitions) (early, interims []meta.Policy) {
	exists := map[policyName]bool{}
	for _, s := range t.subjects {
		exists[t.interimName(s)] = true
	}
	fresh := where(subjectsOf(routes), func(s subject) bool { return !exists[t.interimName(s)] })
	if len(fresh) == 0 {
		return nil, nil
	}
	now, final, wanted := newRules(t.policies), newRules(t.policies, kept), map[policyName]bool{}
	isReady := func(s subject, r rules) bool {
		has, last := s.terms(r.of(s)), final.of(s)
		return has.Equal(s.terms(last)) || has.Equal(s.terms(withoutLimits(last, true)))
	}
	for _, s := range fresh {
		if !isReady(s, now) {
			wanted[nameOfPolicy(final.of(s))] = true
		}
	}
	for _, p := range kept {
		if _, isOld := now.byName[nameOfPolicy(p)]; wanted[nameOfPolicy(p)] && !isOld {
			early = append(early, withoutLimits(p, true))
		}
	}
	early = t.harmless(early, now)
	then := newRules(t.policies, early)
	for _, s := range fresh {
		if _, isLeft := t.interims[t.interimName(s)]; isLeft || !isReady(s, then) {
			interims = append(interims, t.interim(s, final.of(s), true))
		}
	}
	t.policies, t.subjects = slices.Concat(t.policies, early), append(t.subjects, fresh...)
	return early, interims
}

// harmless returns those of some new policies that can be set together, and change the terms of nothing that exists.
func (t *transition) harmless(added []meta.Policy, now rules) []meta.Policy {
	for before := -1; len(added) > 0 && len(added) != before; {
		before = len(added)
		then, harmful := newRules(t.policies, added), map[policyName]bool{}
		for _, s := range t.subjects {
			if p := then.of(s); !s.terms(p).Equal(s.terms(now.of(s))) {
				harmful[nameOfPolicy(p)] = true
			}
		}
		added = slices.DeleteFunc(added, func(p meta.Policy) bool { return harmful[nameOfPolicy(p)] })
	}
	return added
}

// afterRoutes returns the interim policies that are needed while some policies are set in order of rank.
// It also names those that keep their TTL while they are without limits: see ttlKey.
func (t *transition) afterRoutes(ranked []meta.Policy) (interims []meta.Policy, keepTTL map[policyName]bool) {
	ranked, keepTTL = where(ranked, func(p meta.Policy) bool { return !isRefused(p) }), map[policyName]bool{}
	now, final, under := newRules(t.policies), newRules(t.policies, ranked), map[policyName][]subject{}
	for name, p := range now.byName {
		keepTTL[name] = hasTTL(p)
	}
	for _, s := range t.subjects {
		other := s
		other.operator = !s.operator
		had, hadOther, last := now.of(s), now.of(other), final.of(s)
		hadTTL := !s.isExchange && (hasTTL(had) || hasTTL(hadOther))
		// The other policy may give up the safeguard of this one's old limit before that is lifted.
		losesSafeguard := !s.isExchange && drops(had) && !had.Definition.Equal(last.Definition) && changesSafeguard(hadOther, final.of(other))
		if p, has := t.interims[t.interimName(s)]; has || losesSafeguard {
			if next := t.interim(s, last, hadTTL || hasTTL(p)); !isSame(next, p) {
				interims = append(interims, next)
			}
			continue
		}
		keepTTL[nameOfPolicy(last)] = keepTTL[nameOfPolicy(last)] || hadTTL
		under[nameOfPolicy(had)] = append(under[nameOfPolicy(had)], s)
	}
	for _, s := range fallers(ranked, now, final, under) {
		last := final.of(s)
		interims = append(interims, t.interim(s, last, keepTTL[nameOfPolicy(last)]))
	}
	return interims, keepTTL
}

// isShared reports whether a policy will govern several queues, one of which may take the dead letters of another.
// Those with an interim policy have their safeguards before it, and their limits after it.
func (t *transition) isShared(p meta.Policy) bool {
	if isRefused(p) {
		return false
	}
	final := newRules(t.policies, []meta.Policy{p})
	return len(where(t.subjects, func(s subject) bool {
		_, hasInterim := t.interims[t.interimName(s)]
		return !s.isExchange && !hasInterim && nameOfPolicy(final.of(s)) == nameOfPolicy(p)
	})) > 1
}

// fallers sets some policies in now, one by one. It returns the subjects that then fall from their old policy to a third, or to an old
// form of their final one. It adds those that fall to a limit which is in force already, since a safeguard or a higher limit may be still to come.
func fallers(ranked []meta.Policy, now, final rules, under map[policyName][]subject) (found []subject) {
	changed := where(ranked, func(p meta.Policy) bool { return !isSame(p, now.byName[nameOfPolicy(p)]) })
	isChanged := policiesByName(changed)
	for _, p := range changed {
		now.set(p)
		for _, s := range under[nameOfPolicy(p)] {
			last := final.of(s)
			_, isSetAnew := isChanged[nameOfPolicy(last)]
			isTooSoon := !s.isExchange && drops(last) && !isSetAnew
			if isTooSoon || !isSame(now.of(s), last) {
				found = append(found, s)
			}
		}
	}
	return found
}

// withdrawals deletes the interim policies.
func (t *transition) withdrawals() (all []meta.DeletePolicy) {
	for _, p := range slices.SortedFunc(maps.Values(t.interims), byRank) {
		all = append(all, meta.DeletePolicy{VHost: p.VHost, Name: p.Name, Operator: p.Operator})
	}
	return all
}
