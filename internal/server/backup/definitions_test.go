package backup

import (
	"cmp"
	"encoding/json"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

const savedDefinitions = `{"product_name":"Drover","vhosts":[{"name":"a","description":"ours"},{"name":"b"}],
"users":[{"name":"root","password_hash":"old"},{"name":"app","password_hash":"old"}],
"permissions":[{"user":"root","vhost":"a"},{"user":"app","vhost":"a"}],
"policies":[{"vhost":"a","name":"short"}],"exchanges":[{"vhost":"a","name":"x"},{"vhost":"a","name":"y"}],
"queues":[{"vhost":"a","name":"q"},{"vhost":"a","name":"r"},{"vhost":"b","name":"q"}],
"bindings":[{"vhost":"a","source":"x","destination":"q","destination_type":"queue"},{"vhost":"a","source":"y","destination":"r","destination_type":"queue"}]}`

func TestWhichDefinitionsARestoreImports(t *testing.T) {
	const (
		founded     = `{"vhosts":[{"name":"a","description":"","tags":[]}],"users":[{"name":"root","password_hash":"new"}]}`
		inUse       = `{"vhosts":[{"name":"a"}],"users":[{"name":"root","password_hash":"new"}],"queues":[{"vhost":"a","name":"r","durable":false}]}`
		interrupted = `{"vhosts":[{"name":"a"}],"users":[{"name":"root","password_hash":"new"}],"queues":[{"vhost":"a","name":"r"}],"held_vhosts":[{"name":"a"}]}`
		everything  = "a b | app | a/root a/app | a/short | a/x a/y | a/q a/r b/q | a/x a/y"
	)
	for _, c := range []struct {
		name, existing string
		Selection
		overwrite bool
		want      string
	}{
		{"into a new cluster", founded, Selection{}, false, everything},
		{"into one that a monitor has probed", founded[:len(founded)-1] + `,"queues":[{"vhost":"a","name":"aliveness-test-n1"}]}`, Selection{}, false, everything},
		{"the same file again after an interruption", interrupted, Selection{}, false, everything},
		{"into a cluster in use, beside another import", inUse[:len(inUse)-1] + `,"held_vhosts":[{"name":"a"}]}`, Selection{}, false, "b | app | a/root a/app | a/x a/y | a/q b/q | a/x a/y"},
		{"into a cluster in use", inUse, Selection{}, false, "b | app | a/root a/app | a/x a/y | a/q b/q | a/x a/y"},
		{"overwriting", inUse, Selection{}, true, "a b | root app | a/root a/app | a/short | a/x a/y | a/q b/q | a/x a/y"},
		{"a vhost", founded, Selection{VHost: "a"}, false, "a | a/root | a/short | a/x a/y | a/q a/r | a/x a/y"},
		{"a queue", inUse, Selection{"a", "q"}, false, "a/x | a/q | a/x"},
	} {
		saved, savedErr := readDefinitions([]byte(savedDefinitions))
		existing, existingErr := readDefinitions([]byte(c.existing))
		selected, err := saved.only(c.Selection)
		if err := cmp.Or(savedErr, existingErr, err); err != nil {
			t.Fatal(err)
		}
		if existing.begun = map[uint64]bool{}; c.existing == interrupted {
			before, _ := readDefinitions([]byte(founded))
			_, first := selected.restorable(before, false)
			for _, digest := range first.defines {
				existing.begun[digest] = true
			}
		}
		file, _ := selected.restorable(existing, c.overwrite)
		var lists []string
		for _, section := range sections {
			var names []string
			for _, it := range file.lists[section] {
				names = append(names, strings.TrimPrefix(it.VHost+"/", "/")+cmp.Or(it.Name, it.User, it.Source))
			}
			if len(names) > 0 {
				lists = append(lists, strings.Join(names, " "))
			}
		}
		if got := strings.Join(lists, " | "); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", c.name, got, c.want)
		}
	}
}

func TestASelectionThatTheBackupLacksIsAnError(t *testing.T) {
	saved, _ := readDefinitions([]byte(savedDefinitions))
	for _, s := range []Selection{{VHost: "c"}, {"b", "r"}} {
		if _, err := saved.only(s); err == nil {
			t.Errorf("%v is found", s)
		}
	}
}

func TestARepeatFinishesAUserThatTheRestoreHasHalfMade(t *testing.T) {
	saved, _ := readDefinitions([]byte(`{"users":[{"name":"root","password_hash":"old"},{"name":"app","limits":{"max-connections":10}}]}`))
	founded, _ := readDefinitions([]byte(`{"users":[{"name":"root"}]}`))
	interrupted, _ := readDefinitions([]byte(`{"users":[{"name":"root"},{"name":"app"}]}`))
	_, first := saved.restorable(founded, false)
	interrupted.begun = map[uint64]bool{}
	for _, digest := range first.defines {
		interrupted.begun[digest] = true
	}
	if file, _ := saved.restorable(interrupted, false); len(file.lists["users"]) != 1 || file.lists["users"][0].Name != "app" {
		t.Errorf("the repeat imports %s", file.encode())
	}
}

func TestADeadLetterKeyThatAnOldBackupHasChangedIsTakenFromItsSnapshot(t *testing.T) {
	q := newRig(t).declare("q", queue.Settings{DeadLetter: true, ReplacesKey: true, DeadLetterKey: "\xe9chec"})
	state, _, _ := q.state.Freeze().Encode()
	d, _ := readDefinitions([]byte(`{"queues":[{"vhost":"/","name":"q","arguments":{"x-dead-letter-routing-key":"\ufffdchec"}}]}`))
	d.mendArguments([]*savedQueue{{Name: meta.Name{VHost: "/", Name: "q"}, State: state}})
	var args amqp.Table
	var doc struct {
		Wire []byte `json:"amqp_arguments"`
	}
	if json.Unmarshal(d.lists["queues"][0].text, &doc) != nil || args.UnmarshalBinary(doc.Wire) != nil || args["x-dead-letter-routing-key"] != "\xe9chec" {
		t.Errorf("it is restored as %s", d.encode())
	}
}

func TestAQueueThatIsOnlyWrittenOtherwiseStaysInARepeatsFile(t *testing.T) {
	for there, isSame := range map[string]bool{
		`"arguments":{"a":"` + "\ufffd" + `"}`:                       true,
		`"arguments":{"a":"\ufffd"},"amqp_arguments":"AWF4AAAAAf8="`: true,
		`"arguments":{"a":"\ufffd"},"declarer":"uann"`:               true,
		`"arguments":{"a":"other"}`:                                  false,
	} {
		saved, _ := readDefinitions([]byte(`{"queues":[{"name":"q","arguments":{"a":"\ufffd"}}]}`))
		existing, _ := readDefinitions([]byte(`{"queues":[{"name":"q",` + there + `}]}`))
		if file, c := saved.restorable(existing, false); (len(file.lists["queues"]) == 1) != isSame || (len(c.Notes) == 0) != isSame {
			t.Errorf("beside %s it imports %s, and notes %q", there, file.encode(), c.Notes)
		}
	}
}
