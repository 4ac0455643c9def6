package rabbit

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
)

func TestAPolicyThatRabbitMQDoesNotApplyToAQueueDropsNoneOfItsMessages(t *testing.T) {
	const old, rabbit3, rabbit4 = `'rabbit_version': '3.9.29'`, `'rabbit_version': '3.10.8'`, `'rabbit_version': '4.1.0'`
	const drover, harmless, saving = rabbit3 + `, 'product_name': 'Drover'`, `'consumer-timeout': 9000`, `'dead-letter-exchange': 'amq.fanout'`
	for _, scene := range []struct {
		origin, kind, upper, lower string
		isMisplaced                bool
	}{
		{rabbit3, "quorum", `'ha-mode': 'all', 'max-length': 1`, harmless, true},
		{rabbit3, "quorum", `'queue-mode': 'lazy', 'message-ttl': 1`, harmless, true},
		{rabbit3, "classic", `'delivery-limit': 5, 'max-length': 1`, harmless, true},
		{rabbit3, "classic", `'queue-leader-locator': 'balanced', 'max-length': 1`, harmless, true},
		{rabbit3, "quorum", `'ha-mode': 'all'`, saving, true},
		{old, "quorum", `'message-ttl': 1`, harmless, true},
		{rabbit3, "quorum", `'message-ttl': 1`, harmless, false},
		{rabbit3, "quorum", `'ha-mode': 'all'`, harmless, false},
		{rabbit3, "classic", `'ha-mode': 'all', 'max-length': 1`, saving, false},
		{rabbit4, "classic", `'queue-leader-locator': 'balanced', 'max-length': 1`, harmless, false},
		{drover, "quorum", `'ha-mode': 'all', 'max-length': 1`, saving, false},
	} {
		items := fmt.Sprintf(`, 'queues': [{'name': 'q', 'durable': true, 'type': '%s'}],
			'policies': [{'name': 'upper', 'pattern': '', 'priority': 1, 'definition': {%s}}, {'name': 'lower', 'pattern': '', 'definition': {%s}}]`, scene.kind, scene.upper, scene.lower)
		file := sectionsOf(t, scene.origin+items)
		skipped, err := Rehearse(sectionsOf(t, ""), file, version.Supported.Newest)
		isLeftOut := len(skipped) == 1 && strings.HasPrefix(skipped[0], "policy 'upper'") && strings.Contains(skipped[0], "does not apply it")
		if err != nil || isLeftOut != scene.isMisplaced || !isLeftOut && len(skipped) > 0 {
			t.Errorf("%+v: an import skips %q, %v", scene, skipped, err)
		}
	}
}

func TestAPolicyThatTiesWithAnotherInRabbitMQDropsNoMessages(t *testing.T) {
	const rabbitMQ, drover = `'rabbit_version': '3.10.8'`, `'product_name': 'Drover'`
	file := func(origin string, priority int) map[string]json.RawMessage {
		return sectionsOf(t, fmt.Sprintf(`%s, 'queues': [{'name': 'q', 'durable': true, 'type': 'classic'}], 'policies': [{'name': 'cap', 'pattern': '', 'priority': %d, 'definition': {'max-length': 1}}, {'name': 'keep', 'pattern': '', 'definition': {'max-length': 999}}]`, origin, priority))
	}
	for _, scene := range []struct {
		from              string
		priority, leftOut int
	}{{rabbitMQ, 0, 2}, {rabbitMQ, 1, 0}, {drover, 0, 0}} {
		source := file(scene.from, scene.priority)
		skipped, err := Rehearse(sectionsOf(t, ""), source, version.Supported.Newest)
		if err != nil || len(skipped) != scene.leftOut {
			t.Errorf("%+v: an import skips %q, %v", scene, skipped, err)
		}
	}
}

// Our lists of keys may be wrong for a release, so the queue may be under either policy.
func TestAQueueDoesNotFallToATighterPolicyBecauseItsOwnWasThoughtNotToApply(t *testing.T) {
	for release, leftOut := range map[string]int{"3.10.8": 0, "4.1.0": 2} {
		const queue, tight = `'queues': [{'name': 'q', 'durable': true, 'type': 'classic'}]`, `{'name': 'tight', 'pattern': '', 'definition': {'max-length': 1}}`
		file := sectionsOf(t, `'rabbit_version': '`+release+`', `+queue+
			`, 'policies': [{'name': 'own', 'pattern': '', 'priority': 1, 'definition': {'max-length': 999, 'max-in-memory-length': 1}}, `+tight+`]`)
		if skipped, err := Rehearse(sectionsOf(t, ""), file, version.Supported.Newest); err != nil || len(skipped) != leftOut {
			t.Errorf("%s: an import skips %q, %v", release, skipped, err)
		}
	}
}
