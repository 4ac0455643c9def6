package backup

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/test/known"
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

func TestAClientsQueueCostsNoOtherQueueItsPolicy(t *testing.T) {
	known.Bug(t, "empty-reply-queue-costs-a-restore-its-policies", "no policy is restored")
	wanted, err := readDefinitions([]byte(`{"policies":[
		{"vhost":"/","name":"cap","pattern":"^amq","priority":1,"definition":{"max-length":1000}},
		{"vhost":"/","name":"route","pattern":"^jobs$","definition":{"dead-letter-exchange":"dead"}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	if kept, _ := wanted.restorable(&definitions{plainQueues: map[string][]string{"/": {"amq.gen-reply"}}}, false); len(kept.lists["policies"]) == 0 {
		t.Error("no policy is restored")
	}
}
