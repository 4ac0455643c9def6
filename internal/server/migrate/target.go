package migrate

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// The survey and the run judge the target by the same code. The survey predicts its definitions, and the run reads them back.

// leaveSubscribersQueues keeps the auto-delete queues that have consumers out of the definitions. Those consumers declare
// them at the target, perhaps under other names. A copy would then never have a consumer, and so would fill for ever.
func (j *Job) leaveSubscribersQueues(ctx context.Context) error {
	atSource := byName(j.listed)
	fleeting := slices.DeleteFunc(slices.Clone(j.queues), func(q *queue) bool { return !atSource[q.key()].AutoDelete || !q.isCopied })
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
	j.learnTarget(target, atTarget)
	waiting := map[string][]string{}
	for _, q := range j.chosen() {
		err := j.hindranceOf(q)
		if _, exists := atTarget[q.key()]; !exists {
			err = absence(q)
		}
		switch {
		case err != nil && q.Left > 0:
			q.fail(err)
		case err != nil:
			q.foreseen, waiting[err.Error()] = err, append(waiting[err.Error()], q.path())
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
		if kind := q.argument("x-queue-type"); kind != nil {
			q["type"] = kind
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
	j.targetHas = target.names("vhosts")
	j.learnTarget(target, byName(queues))
	return j.checkRenewalsFit() // More queues may expire at the target.
}

// learnTarget learns how each queue behaves at the target, and notes what differs.
func (j *Job) learnTarget(target definitions, atTarget map[[2]string]listed) {
	differences, changed := rabbit.Compare(j.source, target), map[string][]string{}
	for _, q := range j.queues {
		if q.Skipped != "" && !q.isCopied {
			continue
		}
		l, d := atTarget[q.key()], differences[q.key()]
		q.killsRefused, q.expiry, q.targetRanking = q.killsRefused || l.killsRefused(), l.expiry(q.expiry), j.toProduct.ranking(l)
		if q.room = l.room(q.isFragile); !j.toProduct.isDrover {
			q.guardsOrder, q.drops.losesLetters = !j.AllowReordering, d.LosesLetters
			q.drops.note(l)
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
}
