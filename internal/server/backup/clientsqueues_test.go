package backup

import (
	"slices"
	"testing"
)

func TestAClientsQueueKeepsOutOnlyPoliciesThatCouldHarmIt(t *testing.T) {
	wanted, err := readDefinitions([]byte(`{"policies":[
		{"vhost":"/","name":"alternate","pattern":"","apply-to":"exchanges","definition":{"alternate-exchange":"rest"}},
		{"vhost":"/","name":"cap","pattern":"","apply-to":"queues","priority":1,"definition":{"max-length":1}},
		{"vhost":"/","name":"jobs","pattern":"^jobs$","priority":2,"definition":{"max-length":1}},
		{"vhost":"/","name":"outranked","pattern":"^old$","definition":{"message-ttl":1}},
		{"vhost":"/","name":"quorum","pattern":"","apply-to":"quorum_queues","priority":2,"definition":{"max-length":1}},
		{"vhost":"/","name":"route","pattern":"^amq","priority":2,"definition":{"dead-letter-exchange":"dead"}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	kept, _ := wanted.restorable(&definitions{plainQueues: map[string][]string{"/": {"amq.gen-reply"}}}, false)
	var names []string
	for _, it := range kept.lists["policies"] {
		names = append(names, it.Name)
	}
	if want := []string{"alternate", "jobs", "quorum", "route"}; !slices.Equal(names, want) {
		t.Errorf("it takes %v, want %v", names, want)
	}
}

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
