package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

const (
	// listPatience allows for 250,000 queues.
	listPatience = 30 * time.Minute
	// windowBytes narrows the window of a queue whose messages are large on average.
	windowBytes = 16 << 20
)

// definitions is a file in RabbitMQ's format, by section.
type definitions map[string]json.RawMessage

// item is one entry of a section. Its values stay as they were written.
type item map[string]json.RawMessage

func (i item) text(key string) (s string) {
	_ = json.Unmarshal(i[key], &s) // Anything but a string is no name.
	return s
}

// object returns a value that is an object. Anything else has no keys.
func (i item) object(key string) (o item) {
	_ = json.Unmarshal(i[key], &o)
	return o
}

// items returns a section. One that is no list has none, and is the target's to refuse.
func (d definitions) items(section string) (items []item) {
	_ = json.Unmarshal(d[section], &items)
	return items
}

// filter removes the items of a section that keep rejects. It may also alter them.
func (d definitions) filter(section string, keep func(item) bool) {
	if items := d.items(section); len(items) > 0 {
		d[section], _ = json.Marshal(slices.DeleteFunc(items, func(i item) bool { return !keep(i) })) // It was JSON before.
	}
}

// removeQueues removes some queues, by vhost and name, and their bindings.
func (d definitions) removeQueues(goes func([2]string) bool) {
	d.filter("queues", func(q item) bool { return !goes([2]string{q.text("vhost"), q.text("name")}) })
	d.filter("bindings", func(b item) bool {
		return b.text("destination_type") != "queue" || !goes([2]string{b.text("vhost"), b.text("destination")})
	})
}

func list(ctx context.Context, b Broker, method, path string, body, doc any) error {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	return b.API(ctx, method, path, body, doc)
}

// export returns a broker's definitions, and its list of queues. It adds their types to the former, which RabbitMQ 3 leaves out.
func export(ctx context.Context, b Broker) (d definitions, queues []listed, _ error) {
	if err := list(ctx, b, http.MethodGet, "/api/definitions", nil, &d); err != nil {
		return nil, nil, err
	}
	path := "/api/queues"
	if productOf(d).listsSettingsAlone() {
		path += "?disable_stats=true"
	}
	if err := list(ctx, b, http.MethodGet, path, nil, &queues); err != nil {
		return nil, nil, err
	}
	types := map[[2]string]string{}
	for _, l := range queues {
		types[[2]string{l.VHost, l.Name}] = l.Type
	}
	d.filter("queues", func(q item) bool {
		q["type"], _ = json.Marshal(cmp.Or(q.text("type"), types[[2]string{q.text("vhost"), q.text("name")}])) // A string always encodes.
		return true
	})
	inferPolicies(d, queues)
	return d, queues, nil
}

func lacksPolicy(l listed) bool { return l.Policy == nil }

// inferPolicies works out what RabbitMQ lists only with a queue's statistics, which may be off, or not have come yet.
func inferPolicies(d definitions, queues []listed) {
	if productOf(d).isDrover || !slices.ContainsFunc(queues, lacksPolicy) {
		return
	}
	governing := rabbit.Governing(d)
	for i, l := range queues {
		if lacksPolicy(l) {
			named, _ := l.PolicyName.(string)
			text, _ := json.Marshal(governing(l.VHost, l.Name, named)) // It was JSON before.
			_ = json.Unmarshal(text, &queues[i].inferred)
		}
	}
}

// readDefinitions fetches the source's definitions and queues, and works out what the target is to be given.
func (j *Job) readDefinitions(ctx context.Context) (err error) {
	var existing definitions
	targetRead := make(chan error, 1)
	go func() { targetRead <- list(ctx, j.To, http.MethodGet, "/api/definitions", nil, &existing) }()
	if j.source, j.listed, err = export(ctx, j.From); err != nil {
		return err
	}
	j.fromProduct = productOf(j.source)
	if vhost, effect := rabbit.UnfinishedIn(j.source); vhost != "" {
		return fmt.Errorf("an import into vhost '%s' of the source has not finished, so %s. "+
			"Finish it or give it up there first: see the warning import_unfinished", vhost, effect)
	}
	if err := <-targetRead; err != nil {
		return err
	}
	j.existing, j.toProduct = existing, productOf(existing)
	if err := cmp.Or(j.checkOwnNameIsFree(existing), j.fromProduct.readClusterVersion(ctx, j.From), j.toProduct.readClusterVersion(ctx, j.To), j.listClients(ctx), j.findForeignReaders(ctx), j.countApplications()); err != nil {
		return err
	}
	j.shareConnections(existing)
	j.source.filter("parameters", func(p item) bool { return p.text("name") != ownName }) // See liftLimit.
	if j.toProduct.isDrover && j.toProduct.cluster < version.Fifth {
		return fmt.Errorf("the target has cluster version %d, and could drop what is moved. Upgrade it, and run `drover upgrade finalize` first", j.toProduct.cluster)
	}
	j.definitions = maps.Clone(j.named(j.source))
	j.leaveSubscriptions()
	j.keepTargetsOwn()
	if j.Only != nil {
		j.leaveWhatIsNotNamed()
	}
	if j.toProduct.isDrover {
		j.carryConsumerTimeout(ctx)
		err = j.keepLettersOfNamed()
	} else {
		err = j.adaptToRabbitMQ(existing)
	}
	j.noteReplacedUsers()
	j.noteConversion()
	return err
}

// keepTargetsOwn leaves out the login that the mover uses at the target, which it needs to resume,
// and whatever a killed mover has left at the source.
func (j *Job) keepTargetsOwn() {
	d := j.definitions
	for section, key := range map[string]string{"users": "name", "permissions": "user", "exchanges": "name", "bindings": "source"} {
		d.filter(section, func(i item) bool { return i.text(key) != ownName && !strings.HasPrefix(i.text(key), ownName+".") })
	}
	d.filter("users", func(u item) bool {
		switch u.text("name") {
		case j.To.APIUser:
			j.note("The user '%s' keeps the password and tags that it has at the target.", j.To.APIUser)
			return false
		case "guest":
			j.note("The user 'guest' is copied. Delete it at the target unless you need it.")
		}
		return true
	})
}

// adaptToRabbitMQ alters what RabbitMQ would misread in Drover's definitions.
func (j *Job) adaptToRabbitMQ(existing definitions) error {
	j.note("RabbitMQ cannot be asked beforehand what it would refuse. If it refuses a definition, no message is moved.")
	j.noteLostDefaults()
	j.adaptSessionsToRabbitMQ()
	j.leaveHeldBindings(existing)
	if err := rabbit.CheckUndefined(j.definitions); err != nil {
		return err
	}
	j.setExactBindingsAside()
	known := existing.names("users")
	j.definitions.filter("users", func(u item) bool {
		if !strings.Contains(u.text("hashing_algorithm"), "bcrypt") {
			return true
		}
		if known[u.text("name")] {
			j.note("The user '%s' keeps the password and tags that it has at the target.", u.text("name"))
			return false
		}
		j.refused = append(j.refused, fmt.Sprintf("the password of user '%s': RabbitMQ cannot read bcrypt hashes, so set one there", u.text("name")))
		u["password_hash"], u["hashing_algorithm"] = []byte(`""`), []byte(`"rabbit_password_hashing_sha256"`)
		return true
	})
	// Drover calls every durable queue a quorum queue. RabbitMQ would refuse the applications that declare it as they always have.
	j.definitions.filter("queues", func(q item) bool {
		delete(q, "type")
		return true
	})
	return nil
}

func (j *Job) copyDefinitions(ctx context.Context) error {
	if !j.toProduct.isDrover {
		return list(ctx, j.To, http.MethodPost, "/api/definitions", j.definitions, nil)
	}
	file, err := json.Marshal(j.definitions)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	answer, err := j.To.Import(ctx, file)
	if err != nil {
		return err
	}
	j.update(func() { j.refused, j.importNotes = answer.Skipped, answer.Notes })
	return nil
}

// listed is a queue in the management API. Its counts are some seconds old, or missing.
type listed struct {
	VHost, Name, Type string
	Exclusive         bool
	Durable           *bool
	AutoDelete        bool `json:"auto_delete"`
	Messages          int
	Bytes             int `json:"message_bytes"`
	Arguments         map[string]any
	Policy            any `json:"effective_policy_definition"` // Some versions give an empty one as a list.
	PolicyName        any `json:"policy"`
	DeliveryLimit     any `json:"delivery_limit"` // It may be the vhost's default, or a word for none.
	Waiting           struct {
		OrderedByKey bool `json:"ordered_by_key"`
	}
	// inferred takes the place of a missing Policy. It has each definition that may apply.
	inferred []map[string]any
}

// values returns what the queue's argument and its policy give for a setting, if they give it.
func (l listed) values(setting string) []any {
	policy, _ := l.Policy.(map[string]any)
	given := []any{l.Arguments["x-"+setting], policy[setting]}
	for _, definition := range l.inferred {
		given = append(given, definition[setting])
	}
	return slices.DeleteFunc(given, func(v any) bool { return v == nil })
}

func (l listed) has(setting string) bool { return len(l.values(setting)) > 0 }

// hasOnlyOverflow reports whether the queue is sure to have one of some overflows.
func (l listed) hasOnlyOverflow(overflows ...any) bool {
	return l.has("overflow") && !slices.ContainsFunc(l.values("overflow"), func(v any) bool { return !slices.Contains(overflows, v) })
}

func (l listed) killsRefused() bool {
	return slices.Contains(l.values("overflow"), any("reject-publish-dlx"))
}

func (j *Job) listQueues(context.Context) error {
	j.routes = routesTo(j.source, j.listed, func(l listed) bool { return j.reasonToSkip(l) == "" })
	j.catchers = catchersOf(j.source)
	// An exclusive queue ends with its connection, and no other may even count it.
	j.listed = slices.DeleteFunc(j.listed, func(l listed) bool { return l.Exclusive })
	all := j.listed
	slices.SortFunc(all, func(a, b listed) int { return cmp.Or(cmp.Compare(a.VHost, b.VHost), cmp.Compare(a.Name, b.Name)) })
	var expiring, delaying, limited, fleeting, unkept, volatile []string
	converting, copied := j.convertingVHosts(), j.definitions.resources()
	namesakes := map[[2]string]int{}
	for _, l := range all {
		namesakes[[2]string{l.VHost, l.Name}]++
	}
	for _, l := range all {
		q := &queue{Account: j.accountOf(l), window: l.window(j.Window)}
		q.killsRefused, q.expiry = l.killsRefused(), l.expiry(0)
		q.sourceRanking, q.isKeyed = j.fromProduct.ranking(l), l.Waiting.OrderedByKey
		q.isCopied = copied[resource{"queue", l.VHost, l.Name}] != nil
		q.mayConvert = converting[l.VHost]
		q.countsTruly = l.Type == "classic" && !j.fromProduct.isDrover
		q.countsDeliveries = (l.Type == "quorum" || j.fromProduct.isDrover) && !j.fromProduct.knowsMovers()
		j.noteDeliveryLimit(q, l)
		if l.Type == "quorum" && q.expiry > 0 && q.Skipped == "" && !j.fromProduct.isDrover {
			if q.needsConsumer = j.canConsumeNothing(q); !q.needsConsumer {
				unkept = append(unkept, l.path())
			}
		}
		if q.Skipped == "" && namesakes[[2]string{l.VHost, l.Name}] > 1 { // One would be counted twice, and the other never.
			q.Error = "the source lists several queues under this name, so some name is not UTF-8"
		}
		j.failIfReadByOthers(q)
		j.queues = append(j.queues, q)
		if q.expiry > 0 && q.isCopied {
			fleeting = append(fleeting, l.path())
		}
		switch {
		case q.Skipped != "":
			continue
		case l.has("message-ttl") && l.has("dead-letter-exchange"):
			delaying = append(delaying, l.path())
		case l.has("message-ttl"):
			expiring = append(expiring, l.path())
		}
		if l.Durable != nil && !*l.Durable && !j.toProduct.isDrover {
			volatile = append(volatile, l.path())
		}
		if q.deliveryLimit != unlimited && j.AllowLastAttempts {
			limited = append(limited, l.path())
		}
	}
	j.noteQueues(expiring, "The TTL of a moved message starts again")
	j.noteQueues(delaying, "The TTL of a moved message starts again. If it serves as a delay, use --skip to let it run out at the source, and keep --follow running until it has")
	j.noteQueues(fleeting, "Once the mover has ended, a queue that nobody uses expires at the target, with its bindings. Keep --follow running until its consumers are at the target")
	if len(unkept) > 0 {
		j.obstacles = append(j.obstacles, "The mover cannot keep these quorum queues from expiring at this RabbitMQ once their consumers have left. "+
			"Give them to --skip, and move them with a single run when their publishers have stopped: "+someOf(unkept)+".")
	}
	j.notePriorities(all)
	j.noteQueues(volatile, "A queue that is not durable has one copy at the target, and can lose what was moved if that node fails")
	j.noteQueues(limited, "If the mover is killed or a queue fails, what it holds loses a delivery attempt, and can be dead-lettered at the source")
	return j.checkRenewalsFit()
}

// window narrows the usual one if the queue's messages are large.
func (l listed) window(usual int) int {
	if l.Bytes <= 0 {
		return usual
	}
	return min(usual, max(1, l.Messages*windowBytes/l.Bytes))
}

// readStatistics reads what export has done without, if there is a backlog to measure. Nothing else counts a skipped queue.
func (j *Job) readStatistics(ctx context.Context) error {
	if !j.fromProduct.listsSettingsAlone() || !slices.ContainsFunc(j.queues, func(q *queue) bool { return q.Left > 1 || q.Consumers > 0 || q.Skipped != "" }) {
		return nil
	}
	var queues []listed
	err := list(ctx, j.From, http.MethodGet, "/api/queues?columns=vhost,name,messages,message_bytes", nil, &queues)
	measured := byName(queues)
	for _, q := range j.queues {
		l := measured[q.key()]
		if q.window = l.window(j.Window); q.Skipped != "" {
			q.Left = l.Messages
		}
	}
	return err
}

func byName(queues []listed) map[[2]string]listed {
	named := map[[2]string]listed{}
	for _, l := range queues {
		named[[2]string{l.VHost, l.Name}] = l
	}
	return named
}

// path is what Config.Only and Config.Skip match. The usual vhost is a slash already.
func (l listed) path() string { return strings.TrimSuffix(l.VHost, "/") + "/" + l.Name }

func (q *queue) path() string { return listed{VHost: q.VHost, Name: q.Name}.path() }

func (q *queue) apiPath() string {
	return "/api/queues/" + url.PathEscape(q.VHost) + "/" + url.PathEscape(q.Name)
}

func (q *queue) key() [2]string { return [2]string{q.VHost, q.Name} }

// accountOf leaves RabbitMQ's sessions of MQTT to listRabbitMQsDevices, and a delayed exchange's queue counts only as a feeder.
func (j *Job) accountOf(l listed) Account {
	a := Account{VHost: l.VHost, Name: l.Name, Left: l.Messages, Skipped: j.reasonToSkip(l)}
	if a.Skipped != "" {
		a.Feeds = j.routes.leadsOn(l)
		a.Stays = j.isNamed(l.VHost, l.Name) && !l.Exclusive && j.protocolOf(l) != "MQTT" && !strings.HasPrefix(l.Name, rabbit.DelayQueuePrefix)
	}
	return a
}

func (j *Job) reasonToSkip(l listed) string {
	switch {
	case l.Exclusive:
		return "it is exclusive"
	case j.Only != nil && !j.Only.MatchString(l.path()):
		return "--only does not name it"
	case j.Skip != nil && j.Skip.MatchString(l.path()):
		return "--skip names it"
	case l.Type == "stream":
		return "it is a stream"
	case strings.HasPrefix(l.Name, rabbit.DelayQueuePrefix):
		return "its messages wait in a delayed exchange, and move once they are due"
	case j.protocolOf(l) == "MQTT":
		return "it holds a session of MQTT, whose subscriptions RabbitMQ does not spell exactly"
	case j.protocolOf(l) != "":
		return "it holds a subscription of " + j.protocolOf(l) + ", whose reader cannot connect to Drover"
	case l.AutoDelete:
		return "it is auto-delete, and would vanish with its messages if the mover were interrupted"
	}
	return ""
}

func (j *Job) noteQueues(names []string, what string) {
	if len(names) > 0 {
		j.note("%s: %s.", what, someOf(names))
	}
}

// someOf lists the first names, and counts the rest.
func someOf(names []string) string {
	const shownMax = 5
	if len(names) > shownMax {
		return fmt.Sprintf("%s, and %d more", strings.Join(names[:shownMax], ", "), len(names)-shownMax)
	}
	return strings.Join(names, ", ")
}
