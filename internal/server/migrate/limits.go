package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/rabbitmq/amqp091-go"
)

// Each worker keeps a connection to each broker, and those count against the limits under which the applications run.

// limitPerWorker leaves nine tenths of a limit to the applications.
const limitPerWorker = 10

// workersUnder returns how many workers fit under the limits on connections and channels in a JSON object, up to most.
func workersUnder(limits json.RawMessage, most int) int {
	return shareOf(limits, most, "max-connections", "max-channels")
}

func share(limit float64, most int) int { return int(min(float64(most), max(limit/limitPerWorker, 1))) }

func shareOf(limits json.RawMessage, most int, names ...string) int {
	var values map[string]float64
	_ = json.Unmarshal(limits, &values) // What is no number is no limit.
	for _, name := range names {
		if limit, found := values[name]; found && limit >= 0 {
			most = share(limit, most)
		}
	}
	return most
}

// shareConnections holds the workers to their share of each vhost's limit at either broker, and of the source's login's.
func (j *Job) shareConnections(target definitions) {
	uses := usesAtOnce
	for _, u := range j.sourceLogins() {
		j.workers = j.workers[:workersUnder(u["limits"], len(j.workers))]
		uses = shareOf(u["limits"], uses, "max-channels")
	}
	if len(j.workers) < j.Parallel {
		j.note("The source's login has a limit on connections or channels, so --parallel is lowered to %d.", len(j.workers))
	}
	j.workersMax, j.usesMax = map[string]int{}, map[string]int{}
	for _, v := range j.source.items("vhosts") {
		j.usesMax[v.text("name")] = uses
	}
	for _, l := range j.vhostLimits(target) {
		if l.name == "max-channels" {
			j.usesMax[l.vhost] = share(l.left, cmp.Or(j.usesMax[l.vhost], uses))
		}
		if most := share(l.left, len(j.workers)); most < j.workersOf(l.vhost) {
			j.workersMax[l.vhost] = most
		}
	}
	j.noteQueues(slices.Sorted(maps.Keys(j.workersMax)), "Fewer queues than --parallel move at once in these vhosts, so that the applications keep most of max-connections")
}

// sourceLogins returns the users as which the mover connects. Their limits are what the applications have left.
func (j *Job) sourceLogins() []item {
	logins := slices.DeleteFunc(j.source.items("users"), func(u item) bool {
		return !slices.ContainsFunc(j.From.URLs, func(at url.URL) bool { return at.User.Username() == u.text("name") })
	})
	for _, u := range logins {
		limits := limitsOf(u)
		for name, limit := range limits {
			limits[name] = max(limit-j.loginUses[[2]string{u.text("name"), name}], 0)
		}
		u["limits"], _ = json.Marshal(limits) // Numbers always encode.
	}
	return logins
}

func limitsOf(user item) (limits map[string]float64) {
	_ = json.Unmarshal(user["limits"], &limits) // What is no number is no limit.
	maps.DeleteFunc(limits, func(_ string, limit float64) bool { return limit < 0 })
	return limits
}

// usesBy counts the connections and channels of each holder, by the name of their limit.
func usesBy(clients []connection, holder func(connection) string) map[[2]string]float64 {
	uses := map[[2]string]float64{}
	for _, c := range clients {
		uses[[2]string{holder(c), "max-connections"}]++
		uses[[2]string{holder(c), "max-channels"}] += c.Channels
	}
	return uses
}

// A vhostLimit is one on connections or channels at one broker, with what its applications have used and left.
type vhostLimit struct {
	place
	role, name string
	used, left float64
}

func (j *Job) vhostLimits(target definitions) (all []vhostLimit) {
	read := func(role string, b *Broker, d definitions, clients []connection) {
		uses := usesBy(clients, func(c connection) string { return c.VHost })
		for _, p := range d.items("parameters") {
			vhost, limits := p.text("vhost"), limitsOf(item{"limits": p["value"]})
			for _, name := range []string{"max-connections", "max-channels"} {
				if limit, found := limits[name]; found && p.text("component") == "vhost-limits" {
					used := uses[[2]string{vhost, name}]
					all = append(all, vhostLimit{place{b, vhost}, role, name, used, max(limit-used, 0)})
				}
			}
		}
	}
	read("source", &j.From, j.source, j.fromClients)
	read("target", &j.To, target, j.toClients)
	return all
}

// checkRoomInVHosts refuses a run that would take more than half of the room that applications have left in a vhost with queues to move.
func (j *Job) checkRoomInVHosts(context.Context) error {
	needs := map[place]float64{}
	for _, q := range j.chosen() {
		needs[place{&j.From, q.VHost}], needs[place{&j.To, q.VHost}] = 1, 1
	}
	for at := range j.keptByPlace() {
		needs[at]++
	}
	needs[place{&j.From, j.lockVHost()}]++
	for _, l := range j.vhostLimits(j.existing) {
		if l.used > 0 && l.left < 2*needs[l.place] {
			return fmt.Errorf("applications leave only %.0f of the %s of the %s's vhost '%s', so the mover could lock them out. Raise the limit until it leaves %.0f, or leave that vhost out of --from and give it to --skip",
				l.left, l.name, l.role, l.vhost, 2*needs[l.place])
		}
	}
	return nil
}

// fewestUses are the connections, each with a channel, of the lock and one worker.
const fewestUses = 2

// countApplications refuses a run that would take more than half of the room that they have left under a login's limit.
func (j *Job) countApplications() error {
	j.loginUses = usesBy(j.fromClients, func(c connection) string { return c.User })
	for _, u := range j.sourceLogins() {
		for name, left := range limitsOf(u) {
			if used := j.loginUses[[2]string{u.text("name"), name}]; used > 0 && left < 2*fewestUses {
				return fmt.Errorf("applications leave only %.0f of the %s of the source's login '%s', so the mover could lock them out. Raise the limit, or use another login", left, name, u.text("name"))
			}
		}
	}
	return nil
}

// checkRenewalsFit refuses a run whose renewals would take more than half of the source's login's connections or channels.
// Vhosts cannot take turns on fewer, since their queues would expire meanwhile. It also divides those channels.
func (j *Job) checkRenewalsFit() error {
	j.sourceUses = map[string]int{}
	vhosts := 0
	for at, queues := range j.keptByPlace() {
		if at.broker != &j.From {
			continue
		}
		if vhosts++; j.fromProduct.atLeast(4, 0) && slices.ContainsFunc(queues, func(q *queue) bool { return q.needsConsumer }) {
			vhosts++ // for the attacher
		}
	}
	for _, u := range j.sourceLogins() {
		limits := limitsOf(u)
		for _, name := range []string{"max-connections", "max-channels"} {
			if limit, found := limits[name]; found && float64(2*vhosts) > limit {
				return fmt.Errorf("the mover needs a connection and a channel for each vhost with a queue that expires, and two if that is a quorum queue of RabbitMQ 4, which makes %d, and the source's login '%s' has a %s that leaves %.0f. "+
					"Its applications would be locked out: raise the limit until it leaves %d, use another login, or move fewer vhosts at a time with --only", vhosts, u.text("name"), name, limit, 2*vhosts)
			}
		}
		if limit, found := limits["max-channels"]; found {
			if err := j.shareChannels(u.text("name"), int(min(limit, math.MaxInt32))); err != nil {
				return err
			}
		}
	}
	return nil
}

// shareChannels holds the renewals of all vhosts together to half of a login's limit. It leaves each vhost
// enough to get round its queues within their expiry, if each use is slow, and refuses if it cannot.
func (j *Job) shareChannels(login string, limit int) error {
	needs, wanted, needed, ample := map[place]int{}, 0, 0, 0
	for at, queues := range j.keptByPlace() {
		if at.broker == &j.From {
			shortest := slices.MinFunc(queues, func(a, b *queue) int { return cmp.Compare(a.expiry, b.expiry) }).expiry
			need := min(int((time.Duration(len(queues))*slowUse+shortest-1)/shortest), len(queues), usesAtOnce)
			needs[at] = min(need, j.usesAt(at))
			wanted, needed, ample = wanted+min(len(queues), j.usesAt(at)), needed+needs[at], ample+need
		}
	}
	if wanted <= limit/2 {
		return nil
	}
	if needed > limit/2 {
		return fmt.Errorf("the mover needs %d channels to keep queues from expiring, and the source's login '%s' has a max-channels that leaves %d. "+
			"Its applications would be locked out: raise the limit until it leaves %d, use another login, or move fewer vhosts at a time with --only", needed, login, limit, 2*ample)
	}
	for at, need := range needs {
		j.sourceUses[at.vhost] = min(need+(limit/2-needed)/len(needs), j.usesAt(at))
	}
	return nil
}

// usesAt returns how many channels may renew queues at once in a place.
func (j *Job) usesAt(at place) int {
	if uses := j.sourceUses[at.vhost]; uses > 0 && at.broker == &j.From {
		return uses
	}
	return cmp.Or(j.usesMax[at.vhost], usesAtOnce)
}

func (j *Job) workersOf(vhost string) int { return cmp.Or(j.workersMax[vhost], len(j.workers)) }

// isConnectionLimit includes a limit on channels, at which a broker closes the connection. It goes by the text, since a login without a permission gets the same code.
func isConnectionLimit(err error) bool {
	e, ok := errors.AsType[*amqp091.Error](err)
	return ok && e.Code == amqp091.NotAllowed && (strings.Contains(e.Reason, "connection limit") || strings.Contains(e.Reason, "number of channels opened"))
}
