package migrate

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/drover-mq/drover/internal/server/admin/imports"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// The survey and the run judge the target by the same code. The survey predicts its definitions, and the run reads them back.

// leaveSubscribersQueues keeps the auto-delete queues that have consumers out of the definitions. Those consumers declare
// them at the target, perhaps under other names. A copy would then never have a consumer, and so would fill for ever.
func (j *Job) leaveSubscribersQueues(ctx context.Context) error {
	atSource := byName(j.listed)
	fleeting := slices.DeleteFunc(slices.Clone(j.queues), func(q *queue) bool { return !atSource[q.key()].AutoDelete })
	var consumed sync.Map
	err := j.eachEvenIfFailed(ctx, fleeting, func(ctx context.Context, w *worker, q *queue) error {
		state, err := w.from.inspect(ctx, q)
		if hasEnded := lacksQueue(err) && !isAway(err); hasEnded || state.Consumers > 0 {
			consumed.Store(q.key(), true)
		}
		return nil // One that cannot be counted is copied, and named below.
	})
	isConsumed := func(key [2]string) bool {
		_, found := consumed.Load(key)
		return found
	}
	j.definitions.removeQueues(isConsumed)
	var copied []string
	for _, q := range fleeting {
		if !isConsumed(q.key()) {
			copied = append(copied, q.path())
		}
	}
	j.noteQueues(copied, "These auto-delete queues have had no consumer, and are declared at the target, where they fill until one comes. Delete those that none will use")
	return err
}

// rehearse ends the survey. It fails the queues that the run would, and the run takes them up again.
func (j *Job) rehearse(context.Context) error {
	target, err := j.predictTarget()
	if err != nil {
		return err
	}
	var queues []listed
	_ = json.Unmarshal(target["queues"], &queues) // What cannot be read is not there.
	inferPolicies(target, queues)
	atTarget := byName(queues)
	dangers, waiting := j.judgeTarget(target, atTarget), map[string][]string{}
	for _, q := range j.chosen() {
		if ttl := q.expiries.TTL(q.VHost, q.Name); ttl.Set { // A prediction of Drover's queues does not list their policies.
			q.targetTTL = min(q.targetTTL, int64(ttl.N))
		}
		err := j.hindranceOf(q)
		if _, exists := atTarget[q.key()]; !exists {
			err = absence(q)
		}
		switch danger := dangers[q]; {
		case danger != "":
			q.fail(hindrance(danger))
		case err != nil && q.Left > 0:
			q.fail(err)
		case err != nil:
			waiting[err.Error()] = append(waiting[err.Error()], q.path())
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(waiting)) {
		j.note("Each of these queues fails once it has a message to move: %s. That is because %s.", someOf(waiting[reason]), reason)
	}
	return j.checkRenewalsFit()
}

// predictTarget returns what the target would export once it has been given the definitions.
func (j *Job) predictTarget() (target definitions, err error) {
	if j.toProduct.isDrover {
		var answer rabbit.Imported
		answer, target, err = rabbit.Predict(j.existing, j.definitions, j.toProduct.cluster)
		j.refused, j.importNotes = answer.Skipped, answer.Notes
		return target, err
	}
	j.refused = append(j.refused, rabbit.RefusedByRabbitMQ(j.definitions, j.existing)...)
	target = maps.Clone(j.existing)
	// Of two items with one name the later counts. RabbitMQ replaces only policies and parameters.
	for _, section := range []string{"policies", "parameters"} {
		target[section], _ = json.Marshal(slices.Concat(j.existing.items(section), j.definitions.items(section))) // It was JSON before.
	}
	for _, section := range []string{"vhosts", "queues", "exchanges", "bindings"} {
		target[section], _ = json.Marshal(slices.Concat(j.definitions.items(section), j.existing.items(section)))
	}
	target.filter("queues", func(q item) bool {
		var arguments item
		if json.Unmarshal(q["arguments"], &arguments) == nil && arguments["x-queue-type"] != nil {
			q["type"] = arguments["x-queue-type"]
		}
		return true
	})
	return target, nil
}

// readTargetsSettings follows the copy of the definitions.
func (j *Job) readTargetsSettings(ctx context.Context) error {
	target, queues, err := export(ctx, j.To)
	if err != nil {
		return err
	}
	j.target = target
	for q, danger := range j.judgeTarget(target, byName(queues)) {
		j.update(func() { q.Error, q.mayRecover = danger, false })
	}
	return j.checkRenewalsFit() // More queues may expire at the target.
}

// judgeTarget learns how each queue behaves at the target, and notes what differs. It returns those that could drop there what the source keeps, and why.
func (j *Job) judgeTarget(target definitions, atTarget map[[2]string]listed) (dangers map[*queue]string) {
	differences, changed, dangers := rabbit.Compare(j.source, target), map[string][]string{}, map[*queue]string{}
	expiries := imports.ExpiriesOf(rabbit.ReadFile(target))
	for _, q := range j.queues {
		l := atTarget[q.key()]
		q.killsRefused, q.expiry = q.killsRefused || l.killsRefused(), l.expiry(q.expiry)
		q.room, q.targetRanking, q.evicts = l.room(j.toProduct, q.isFragile), j.toProduct.ranking(l), j.toProduct.evicts(l)
		q.mayExpire = l.has("message-ttl") || l.has("expires")
		q.expiries, q.targetTTL = expiries, least(l.values("message-ttl"))
		q.guardsOrder = !j.toProduct.isDrover && !j.AllowReordering
		d := differences[q.key()]
		if d.Danger != "" && q.Skipped == "" {
			dangers[q] = "at the target: " + d.Danger
		}
		for _, change := range d.Changes {
			changed[change] = append(changed[change], q.path())
		}
	}
	j.update(func() {
		j.targetNotes = nil
		for _, change := range slices.Sorted(maps.Keys(changed)) {
			j.targetNotes = append(j.targetNotes, fmt.Sprintf("At the target these queues %s: %s.", change, someOf(changed[change])))
		}
	})
	return dangers
}
