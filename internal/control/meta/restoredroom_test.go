package meta

import (
	"fmt"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

func TestARestoreTakesAFullStoreOfRetainedMessagesInAnyOrder(t *testing.T) {
	source, small := stateForDevices(version.Seventh), deviceMessage("z", 1)
	source.run(PutRetained{VHost: "/", Messages: []amqp.Message{small}})
	var saved []amqp.Message
	for {
		m := deviceMessage(fmt.Sprint(len(saved)), sixthRetainedPayloadBytesMax)
		if source.run(PutRetained{VHost: "/", Messages: []amqp.Message{m}}).Err != nil {
			break
		}
		saved = append(saved, m)
	}
	saved = append(saved, small)

	twin := stateForDevices(version.Seventh)
	number := twin.run(BeginRestore{RestoreScope: RestoreScope{Backup: "a"}}).Result.Ticket
	result := twin.run(RestoreRetained{Number: number, VHost: "/", Messages: saved}).Result
	if has := twin.VHosts.vhosts["/"].retained.messages.Len(); has != len(saved) || len(result.Skipped) > 0 {
		t.Errorf("it has %d of %d: %v", has, len(saved), result.Skipped)
	}
}

// The last vhost of the source has used the margin that a full catalog keeps for small ones.
func TestARestoreFillsACatalogAsFarAsItsSourceHad(t *testing.T) {
	const limit = 4 << 20
	do := func(s *State, cmd Command) Outcome {
		return must(s.Apply(Entry{CatalogBytesMax: limit, Requests: []Request{{Command: must(EncodeCommand(cmd))}}}))[0]
	}
	source, saved := stateForDevices(version.Seventh), Definitions{VHosts: []string{"a", "z"}}
	for _, vhost := range []string{"z", "a"} {
		do(source, PutVHost{Name: vhost})
		var queues []*Queue
		for {
			q := &Queue{VHost: vhost, Name: fmt.Sprint(len(queues)), Durable: true, InitialMembers: []ident.Node{1}}
			if do(source, q.Declaration()).Err != nil {
				break
			}
			queues = append(queues, q)
		}
		saved.Queues = append(queues, saved.Queues...)
	}

	plain, twin := stateForDevices(version.Seventh), stateForDevices(version.Seventh)
	if len(do(plain, Import{Definitions: saved}).Result.Skipped) == 0 {
		t.Fatal("the scene does not reach the bound")
	}
	do(twin, BeginRestore{RestoreScope: RestoreScope{Backup: "a"}})
	if skipped := do(twin, Import{Definitions: saved}).Result.Skipped; len(skipped) > 0 {
		t.Errorf("it leaves out %d of %d queues: %s", len(skipped), len(saved.Queues), skipped[0])
	}
	if do(twin, DeclareQueue{VHost: "z", Name: "more", Durable: true, InitialMembers: []ident.Node{1}}).Err == nil {
		t.Error("a client has used the restore's room")
	}
	for i, q := range saved.Queues {
		q.Name = fmt.Sprint("twice", i)
	}
	if len(do(twin, Import{Definitions: saved}).Result.Skipped) < len(saved.Queues)/2 {
		t.Error("a restore has no bound")
	}
}
