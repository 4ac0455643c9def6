package meta

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

// A command may arrive after its client has gone, and another has made its object anew. A new kind must say why that does no harm.
func TestEveryCommandIsFencedOrNamesItsObjectByID(t *testing.T) {
	idField := map[string]string{
		"DeleteQueue": "Group", "ExpectSeal": "Group", "SaveFences": "Group", "Abandon": "Group", "RenewDeclarer": "Group", "ReserveEra": "Reserved", "CommitImport": "Ticket", "Register": "Node", "NoteRival": "Era", "NoteFills": "Number", "RestoreRetained": "Number",
		"DetachDevice": "Owner", "ClaimWill": "Owner", "DisarmWill": "Owner", "AdoptDevices": "Of",
	}
	onlyAdd := strings.Fields("Readmit Note NoteLogins Finalize Forestall")
	withoutClient := strings.Fields("Join SetHealth Place Settle FinishDrain Rewind BeginEra Presume Overtake ApplyPolicies Raise Retain FreeNames SetStopLease AdvanceHold GroupQueues UngroupQueues SetUnattended NoteDrain")
	examples := map[string]Command{
		"Import":        Import{Definitions: Definitions{Policies: []Policy{{}}}},
		"PutRetained":   PutRetained{Messages: []amqp.Message{nil}},
		"BringRetained": BringRetained{Messages: []amqp.Message{nil}},
		"BeginImport":   BeginImport{Claims: []Claim{{}}},
		"ReleaseHold":   ReleaseHold{VHosts: []string{"/"}},
	}
	for _, kind := range commands {
		cmd, hasExample := examples[kind.Name()]
		if !hasExample {
			cmd = reflect.Zero(kind).Interface().(Command)
		}
		_, hasID := kind.FieldByName(idField[kind.Name()])
		_, isRemoval := cmd.(removal)
		if !isRemoval && len(Subjects(cmd))+len(Adds(cmd)) == 0 && !hasID && !slices.Contains(onlyAdd, kind.Name()) && !slices.Contains(withoutClient, kind.Name()) {
			t.Errorf("%s has no fence and no ID: give it a case in Subjects", kind.Name())
		}
	}
}

func TestTheRestOfAVHostsDeletionSparesItsSuccessor(t *testing.T) {
	f := newFixture(t, 3)
	f.ok(PutVHost{Name: "shop"})
	rest := DeleteVHost{Name: "shop", ID: new(f.VHostIDs["shop"])}
	f.ok(rest)
	f.ok(PutVHost{Name: "shop"})
	if f.ok(rest); !slices.Contains(f.Access().VHosts, "shop") {
		t.Error("the new vhost is gone")
	}
}
