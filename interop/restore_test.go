package interop

import (
	"encoding/json"
	"errors"
	"os/exec"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"
)

// exits runs a command against the broker, and requires its exit code.
func (s side) exits(t *testing.T, want int, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), binary, append(args, "--url", string(s.api))...)
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != want {
		t.Fatalf("drover %v exited with %d, and not %d:\n%s", args, cmd.ProcessState.ExitCode(), want, out)
	}
}

func TestARestoreFailsUntilAPolicyThatAClientsQueueKeptOutIsBack(t *testing.T) {
	for path, body := range map[string]string{
		"PUT /api/policies/%2F/cap": `{"pattern": "", "definition": {"max-length": 1000}}`,
		"PUT /api/vhosts/%2F":       `{"default_delivery_limit": 7}`,
	} {
		from, to, place := startLoneDrover(t), startLoneDrover(t), t.TempDir()
		from.api.do(t, path, body, nil)
		old, live := dial(t, from.urls[0]), dial(t, to.urls[0])
		old.queue("q", nil)
		old.send("", "q", "m")
		from.exits(t, 0, "backup", place)
		must(t, errorOf(live.QueueDeclare("", false, false, true, false, nil)))
		if path == "PUT /api/vhosts/%2F" { // An exclusive queue alone does not keep a vhost's settings out.
			live.queue("early", nil)
		}
		to.exits(t, 3, "restore", place, "--dry-run")
		to.exits(t, 3, "restore", place)
		to.exits(t, 3, "restore", place)
		to.exits(t, 0, "restore", place, "--vhost", "/", "--overwrite-definitions")
		to.exits(t, 0, "restore", place)
		live.expect("q", "m")
	}
}

func TestJobsWaitInTheBackupForAPolicyThatTheImportDeclines(t *testing.T) {
	from, to, place := startLoneDrover(t), startLoneDrover(t), t.TempDir()
	old, live := dial(t, from.urls[0]), dial(t, to.urls[0])
	old.bound("dead", "amq.fanout", "", nil)
	old.queue("q", nil)
	from.api.do(t, "PUT /api/policies/%2F/all", `{"pattern": "", "definition": {"group-header": "k", "dead-letter-exchange": "amq.fanout", "max-length": 1000}}`, nil)
	for range 2 {
		old.sendMessage("", "q", amqp.Publishing{Headers: table{"k": "one"}})
	}
	from.exits(t, 0, "backup", place)
	live.queue("other", nil)
	to.exits(t, 1, "restore", place, "--queue", "q", "--overwrite-definitions", "--dry-run")
	to.exits(t, 1, "restore", place, "--queue", "q", "--overwrite-definitions")
	to.exits(t, 0, "restore", place, "--overwrite-definitions", "--dry-run")
	to.exits(t, 0, "restore", place, "--overwrite-definitions")
	for _, want := range []bool{true, false} {
		_, got, err := live.Get("q", false)
		must(t, err)
		wantEqual(t, "a job of the key is given out", got, want)
	}
}

func TestABackupHasALastingQueueThatTheServerHasNamed(t *testing.T) {
	t.Parallel()
	from, to, place := startCluster(t, 1), startCluster(t, 1), t.TempDir()
	old := dial(t, from.node(0).AMQPURL())
	q, err := old.QueueDeclare("", true, false, false, false, nil)
	must(t, err)
	must(t, old.QueueBind(q.Name, "", "amq.fanout", false, nil))
	old.send("amq.fanout", "", "saved")
	from.command(t, "backup", place)
	to.command(t, "restore", place, "--dry-run")
	to.command(t, "restore", place)
	restored := dial(t, to.node(0).AMQPURL())
	restored.send("amq.fanout", "", "later")
	restored.expect(q.Name, "saved", "later")
}

func TestARestoreDoesNotDoubleTheLettersOfAQueueThatIsStillClosed(t *testing.T) {
	t.Parallel()
	from, to, place := startLoneDrover(t), startLoneDrover(t), t.TempDir()
	old := dial(t, from.urls[0])
	old.queue("full", table{"x-max-length": 1, "x-overflow": "reject-publish"})
	old.send("", "full", "first")
	old.queue("jobs", table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "full"})
	old.send("", "jobs", "letter")
	d, _, err := old.Get("jobs", false)
	must(t, errors.Join(err, d.Reject(false), errorOf(old.QueueDelete("jobs", false, false, false))))
	messagesOfNextBackup := func() int {
		var report struct{ Messages int }
		out, err := exec.CommandContext(t.Context(), binary, "backup", place, "--json", "--url", string(from.api)).Output()
		must(t, errors.Join(err, json.Unmarshal(out, &report)))
		return report.Messages
	}
	wantEqual(t, "at first", messagesOfNextBackup(), 2)
	from.exits(t, 0, "restore", place, "--vhost", "/", "--if-not-empty=skip")
	wantEqual(t, "after a restore that skips queues with messages", messagesOfNextBackup(), 2)

	// Asked for it by name, it makes the queue that stands in for the closed one. The next backup has both under one name.
	var closed struct{ Items []struct{ Name string } }
	from.api.do(t, "GET /api/queues?name=amq.ended.&page=1", "", &closed)
	from.exits(t, 0, "restore", place, "--queue", strings.TrimPrefix(closed.Items[0].Name, "amq."), "--if-not-empty=append")
	wantEqual(t, "after one that appends", messagesOfNextBackup(), 3)
	to.exits(t, 0, "restore", place, "--patience", "10s")
	dial(t, to.urls[0]).expect("full", "first", "letter", "letter")
}
