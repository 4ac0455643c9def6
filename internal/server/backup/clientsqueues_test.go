package backup

import (
	"fmt"
	"testing"
)

func TestARestoreOfOneQueueLacksOnlyThePoliciesThatWouldChangeIt(t *testing.T) {
	r := newRig(t)
	const routes = `"bindings":[{"vhost":"/","source":"amq.direct","destination":"bound","destination_type":"queue"}],`
	r.routing = routes + `"policies":[{"vhost":"/","name":"p","pattern":"^(limited|amq.direct)$","definition":{"max-length":9,"alternate-exchange":"rest"}}],`
	for _, name := range []string{"limited", "bound", "free"} {
		r.declareUnderPolicies(name)
	}
	s := r.take()
	r.routing = routes
	for name, want := range map[string]int{"": 1, "limited": 1, "bound": 1, "free": 0} {
		if got := r.restore(s, RestoreOptions{Selection: Selection{"/", name}}).Definitions.LeftOut; len(got) != want {
			t.Errorf("with --queue %q it lacks %v", name, got)
		}
	}
}

func TestAClientsQueueKeepsOutAllOfAVHostsPoliciesOrNone(t *testing.T) {
	const harmless = `{"vhost":"/","name":"alternate","pattern":"","apply-to":"exchanges","definition":{"alternate-exchange":"rest"}},
		{"vhost":"/","name":"jobs","pattern":"^jobs$","priority":2,"definition":{"max-length":1}},
		{"vhost":"/","name":"quorum","pattern":"","apply-to":"quorum_queues","priority":2,"definition":{"max-length":1}},
		{"vhost":"/","name":"route","pattern":"^amq","priority":2,"definition":{"dead-letter-exchange":"dead"}}`
	const harmful = `,{"vhost":"/","name":"cap","pattern":"","apply-to":"queues","definition":{"max-length":1,"dead-letter-exchange":"dead"}}`
	for policies, want := range map[string]string{harmless: "4 1 1", harmless + harmful: "0 0 0"} {
		wanted, err := readDefinitions([]byte(`{"vhosts":[{"name":"/","default_delivery_limit":2}],"policies":[` + policies + `],
			"parameters":[{"vhost":"/","name":"ttl","component":"operator_policy","value":{"pattern":"^orders$","definition":{"message-ttl":1}}}]}`))
		existing, otherErr := readDefinitions([]byte(`{"vhosts":[{"name":"/"}]}`))
		if err != nil || otherErr != nil {
			t.Fatal(err, otherErr)
		}
		existing.plainQueues = map[string][]string{"/": {"amq.gen-reply"}}
		kept, _ := wanted.restorable(existing, false)
		if got := fmt.Sprint(len(kept.lists["policies"]), len(kept.lists["parameters"]), len(kept.lists["vhosts"])); got != want {
			t.Errorf("of the policies, operator policies and vhosts it takes %s, and not %s", got, want)
		}
	}
}
