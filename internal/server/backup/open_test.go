package backup

import (
	"testing"

	"github.com/drover-mq/drover/test/known"
)

func TestAClientsQueueKeepsOutNoPolicyThatCannotMatchIt(t *testing.T) {
	known.Bug(t, "empty-reply-queue-costs-a-restore-its-policies", "it is left out")
	wanted, err := readDefinitions([]byte(`{"policies":[{"vhost":"/","name":"p","pattern":"^x$","apply-to":"exchanges","definition":{"alternate-exchange":"rest"}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	if kept, _ := wanted.restorable(&definitions{hasClientsQueues: map[string]bool{"/": true}}, false); len(kept.lists["policies"]) == 0 {
		t.Error("it is left out")
	}
}
