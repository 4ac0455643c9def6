package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
	"github.com/drover-mq/drover/internal/server/node"
)

// shell runs command lines with an environment of its own.
type shell struct {
	Program
	t   *testing.T
	env map[string]string
}

func newShell(t *testing.T, url string) *shell {
	return &shell{t: t, env: map[string]string{"DROVER_URL": url}}
}

type result struct {
	t              *testing.T
	line           string
	code           int
	stdout, stderr string
}

func (s *shell) runContext(ctx context.Context, line string) result {
	var stdout, stderr bytes.Buffer
	p := s.Program
	p.Stdin, p.Stdout, p.Stderr = strings.NewReader("from-stdin\n"), &stdout, &stderr
	p.LookupEnv = func(key string) (string, bool) {
		value, set := s.env[key]
		return value, set
	}
	code := p.Run(ctx, strings.Fields(line))
	return result{s.t, line, code, stdout.String(), stderr.String()}
}

func (s *shell) run(line string) result { return s.runContext(s.t.Context(), line) }

// expect checks the exit code, that each text was printed, and that the password was not.
func (r result) expect(code int, texts ...string) result {
	r.t.Helper()
	all := r.stdout + r.stderr
	ok := r.code == code && !strings.Contains(all, admintest.Password)
	for _, text := range texts {
		ok = ok && strings.Contains(all, text)
	}
	if !ok {
		r.t.Errorf("drover %s: exit %d\n%s\nwant exit %d with %q", r.line, r.code, all, code, texts)
	}
	return r
}

func file(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestLooking(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := newShell(t, c.URL(admintest.Monitor))
	sh.run("status").expect(0, "6 of 6 nodes live in 3 racks; 12 queues", "Converged", "metadata leader")
	sh.run("queues --search 001 --limit 1").expect(0, "q0001", "n2,n3,n4", "Showing 1 of 3 queues")
	sh.run("safe-to-stop --rack r1").expect(0, "yes")
	sh.run("safe-to-stop n1 n2").expect(exitRefused, "4 queues would have no majority", "q0000")
	c.SetDown(true, "n2", "n3")
	sh.run("status").expect(0, "DOWN", "4 queues: a majority of the copies is unreachable (n2, n3)", "q0000, q0001", "Remedy: Bring back")
	sh.run("explain q0000").expect(0, "is blocked", "no answer", "elected a leader")

	for command, path := range map[string]string{"status": "/v1/status", "queues": "/v1/queues", "audit": "/v1/audit"} {
		var printed, served any
		err := errors.Join(json.Unmarshal([]byte(sh.run(command+" --json").stdout), &printed),
			json.Unmarshal(c.Call(admintest.Monitor, "GET", path, "").Body.Bytes(), &served))
		if diff := cmp.Diff(served, printed); diff != "" || err != nil {
			t.Errorf("%s --json differs from %s: %v %s", command, path, err, diff)
		}
	}
}

func TestStatusSaysWhyItHasNotConverged(t *testing.T) {
	for moves, want := range map[string]string{
		`{}`:                             "Not converged. No copy is moving, but the cluster waits for:\n",
		`{"pending": 7, "unchecked": 5}`: "Not converged. Queues that are moving: 0, with 0 B left. Queues yet to be moved: 2. Queues only to be checked: 5.\n",
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"moves": %s, "waiting": ["queues that their leaders have not reported settled: 7"]}`, moves)
		}))
		t.Cleanup(node.Close)
		newShell(t, "http://u:p@"+node.Listener.Addr().String()).run("status").expect(0, want+"  queues whose copies are not yet known to be in place and up to date: 7\n")
	}
}

func TestHelpNamesEachFlagThatIsNotTakenFromTheEnvironment(t *testing.T) {
	sh := newShell(t, "")
	sh.run("limit set --help").expect(0, "the VHOST that it applies to (command line only)\n")
	sh.run("recover --help").expect(0, "(command line only)\n")
}

func TestCountsThatAreNotKnownAreNotShownAsZero(t *testing.T) {
	c := admintest.New(t, 3, 1, 2)
	c.SetFaults(admintest.Faults{Uncounted: true})
	sh := newShell(t, c.URL(admintest.Administrator))
	sh.run("queues").expect(0, "?")
	sh.run("queues --sort ready").expect(0, "?")
	sh.run("explain q0000").expect(0, "is not known")
	sh.run("queue show q0000").expect(0, "not known")
	counts := regexp.MustCompile(`messages_ready|"consumers"|"publish"|"deliver_get"`)
	for _, path := range []string{"/v1/queues", "/api/queues", "/api/queues/%2F/q0000", "/api/vhosts", "/api/overview", "/metrics/queues"} {
		if answer := c.Call(admintest.Administrator, "GET", path, ""); answer.Code != 200 || counts.MatchString(answer.Body.String()) {
			t.Errorf("%s answers %d: %s", path, answer.Code, answer.Body)
		}
	}
}

func TestChanging(t *testing.T) {
	c := admintest.New(t, 3, 2, 1)
	sh := newShell(t, c.URL(admintest.Administrator))
	sh.run("maintenance on n2").expect(0, "In maintenance: n2")
	sh.run("maintenance on n2").expect(0, "so already")
	sh.run("moves pause").expect(0)
	sh.run("moves limit 50MiB/s").expect(0, "50 MiB/s")
	sh.run("status").expect(0, "in maintenance", "drover moves resume", "limited to 50 MiB/s")
	sh.run("moves limit off").expect(0, "no limit")
	sh.run("audit").expect(0, "root@127.0.0.1", "begin maintenance", "pause moves")

	sh.run("vhost add ..").expect(0)
	sh.run("user add ann --password-file - --role monitoring").expect(0)
	sh.run("user set ann --password-file " + file(t, "other\n")).expect(0)
	sh.run("user list").expect(0, "ann      monitoring")
	sh.run("vhost list --url "+strings.Replace(c.Server.URL, "//", "//ann:other@", 1)).expect(0, "\n..\n")
	sh.run("permission set ann --vhost .. --configure ^ann").expect(0)
	sh.run("permission list").expect(0, "^ann")
	sh.run("definitions import "+file(t, sh.run("definitions export").expect(0).stdout)).expect(0, "queues 1", "Everything was taken over.")
	sh.run("definitions import ../admin/rabbit/testdata/definitions.json").expect(exitRefused, "except", "'to-backup'")
	sh.run("vhost delete shop").expect(exitRefused, "3 queues", "--delete-queues")
	sh.run("vhost delete shop --delete-queues").expect(0)
	sh.run("user delete root").expect(exitRefused, "last administrator")
}

func TestPace(t *testing.T) {
	sh := newShell(t, admintest.New(t, 3, 1, 1).URL(admintest.Administrator))
	sh.run("moves pace").expect(exitUsage, "PACE")
	sh.run("moves pace fast").expect(exitUsage, "gentle, balanced or urgent")
	sh.run("moves pace gentle").expect(0, "is gentle")
	sh.run("status").expect(0, "is gentle", "drover moves pace balanced")
	sh.run("audit").expect(0, "root@127.0.0.1", "pace of moves to gentle")
	sh.run("moves pace balanced").expect(0)
	if status := sh.run("status").expect(0).stdout; strings.Contains(status, "pace of moves") {
		t.Errorf("status mentions the default:\n%s", status)
	}
}

func TestNothingThatWasAskedForIsSilentlyLeftOut(t *testing.T) {
	sh := newShell(t, admintest.New(t, 3, 2, 1).URL(admintest.Administrator))
	sh.run("maintenance on --rack r3 --rack r2").expect(0, "n2", "n3", "n5", "n6")
	sh.run("maintenance off --rack r9 --rack r2").expect(exitError, `no rack "r9"`)
	sh.run("safe-to-stop --rack r1 --rack r2").expect(exitRefused)
	sh.run("migrate --dry-run --skip a --skip b").expect(exitUsage, "join the patterns")
	sh.run("migrate --dry-run --only a --only b").expect(exitUsage, "join the patterns")
	sh.run("queues --node n1 --node n2").expect(exitUsage, "takes one value")
	sh.run("permission delete root --vhost a --vhost /").expect(exitUsage, "takes one value")
	sh.run(`queue declare q --arguments {"x-max-length":1} --arguments {"x-expires":1}`).expect(exitUsage, "takes one value")
	sh.run("roll --restart true --dry-run --rack=").expect(exitUsage, "need a name")
	sh.run("queues --node m1").expect(exitError, `no node "m1"`)
	sh.run("queues --vhost shoq").expect(exitError, `no vhost "shoq"`)
	sh.run("definitions import "+file(t, `{"vhosts": []} {"vhosts": [{"name": "b"}]}`)).expect(exitError, "not JSON")
	sh.run("definitions import --json "+file(t, `{"queues": [{"vhost": "nowhere", "name": "q"}]}`)).expect(exitRefused, "1 item")
}

func TestMistakesSayWhatToDo(t *testing.T) {
	t.Parallel()
	c := admintest.New(t, 3, 1, 1)
	sh := newShell(t, c.URL(admintest.Administrator))
	stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("<html>")) }))
	defer stranger.Close()
	login := "root:" + admintest.Password

	sh.run("stauts").expect(exitUsage, "Did you mean", "status")
	sh.run("status --jsno").expect(exitUsage, "drover status --help")
	sh.run("moves").expect(exitUsage, "subcommand")
	sh.run("moves stop").expect(exitUsage)
	sh.run("moves limit fast").expect(exitUsage, "50MiB/s")
	sh.run("drain").expect(exitUsage, "--rack")
	sh.run("explain").expect(exitUsage, "QUEUE")
	newShell(t, "").run("status").expect(exitUsage, "DROVER_URL")
	sh.run("status --url "+login+"@host").expect(exitUsage, "should look like")
	sh.run("status --url http://root:1/"+admintest.Password+"@host").expect(exitUsage, "percent-encoded")

	sh.run("drain n1 m2").expect(exitError, `no node "m2"`, "n1, n2, n3")
	sh.run("drain n1").expect(exitRefused, "add 1 more")
	sh.run("drain n1 --dry-run").expect(exitRefused, "add 1 more")
	sh.run("remove n1").expect(exitRefused, "drover drain n1")
	sh.run("explain nope").expect(exitError, "drover queues --search")
	sh.run("status --url "+c.Server.URL).expect(exitError, "login is needed", "USER:PASSWORD")
	sh.run("status --url "+strings.Replace(c.URL("root"), "@", "x@", 1)).expect(exitError, "wrong user name or password")
	sh.run("drain n1 --url "+c.URL(admintest.Monitor)).expect(exitError, `takes the tag "administrator"`)
	sh.run("status --url http://"+login+"@127.0.0.1:1").expect(exitError, "no answer", "ask another node")
	sh.run("status --url "+stranger.URL).expect(exitError, "--http port")
	sh.run("status --url "+strings.Replace(c.URL("root"), "http", "https", 1)).expect(exitError, "Begin the URL with http://")
	c.SetFaults(admintest.Faults{Unjoined: true})
	sh.run("status").expect(exitError, "drover init")
	c.SetFaults(admintest.Faults{Leaderless: true})
	sh.run("status").expect(exitError, "majority of the metadata voters")
}

func TestNamesCannotCommandTheTerminal(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	c.Call(admintest.Administrator, "PUT", "/api/queues/%2F/%1B%5B2J", "")
	c.SetDown(true, "n2", "n3")
	for _, line := range []string{"queues", "status"} {
		if r := newShell(t, c.URL(admintest.Monitor)).run(line).expect(0, `\x1b[2J`); strings.Contains(r.stdout, "\x1b") {
			t.Errorf("%s printed an escape", line)
		}
	}
}

const secret = "0123456789abcdef"

func TestServeTakesFlagsThenEnvironmentThenFile(t *testing.T) {
	sh := newShell(t, "")
	var got node.Config
	sh.Serve = func(_ context.Context, c node.Config) error { got = c; return nil }
	sh.env = map[string]string{"DROVER_NAME": "env", "DROVER_RACK": "env", "DROVER_SECRET_FILE": file(t, secret+"\n"),
		"DROVER_CONFIG": file(t, "name: file\nrack: file\ndata: /file\njoin: [a:1, b:2]\nrepair_after: 5s\nurl: http://for-other-commands\n")}
	sh.run("serve --name flag").expect(0)
	want := node.Config{Name: "flag", Product: "Drover", Rack: "env", DataDir: "/file", Join: []string{"a:1", "b:2"},
		AMQP: ":5672", HTTP: ":15672", Peer: ":7672", RepairAfter: 5 * time.Second, MovesMax: 256, MessageBytes: 16 << 20, MQTT: node.MQTTConfig{SessionExpiry: 168 * time.Hour}}
	if diff := cmp.Diff(want, got, cmpopts.IgnoreFields(node.Config{}, "DroppedLines", "Log", "ReadSecrets")); diff != "" {
		t.Error(diff)
	}
	if secrets, err := got.ReadSecrets(); err != nil || string(secrets.Own) != secret {
		t.Errorf("the secret is %q: %v", secrets.Own, err)
	}
	sh.run("serve --memory-limit 1MiB").expect(exitUsage, "at least 256MiB")

	sh.run("serve --secret-file /missing").expect(exitError, "cannot read the cluster secret", "/dev/urandom")
	sh.run("serve --secret-file "+file(t, "short\n")).expect(exitError, "has 5 bytes", "/dev/urandom")
	sh.run("serve --secret-file "+file(t, strings.Repeat("x", 5000))).expect(exitError, "longer than")
	sh.run("serve --join host").expect(exitUsage, "HOST:PORT", "7672")
	sh.run("serve --amqp-tls :5671").expect(exitUsage, "--tls-cert")
	sh.run("serve --cert-login cn").expect(exitUsage, "--tls-client-ca")
	sh.run("serve --tls-require-client-cert").expect(exitUsage, "--tls-client-ca")
	sh.run("serve --log-level loud").expect(exitUsage, "debug, info")
	sh.run("serve --config "+file(t, "name: n1\nrakc: r1\n")).expect(exitUsage, "line 2", "--rakc")
	sh.env["DROVER_REPAIR_AFTER"] = "soon"
	sh.run("serve").expect(exitUsage, "DROVER_REPAIR_AFTER")
	newShell(t, "").run("serve --name n1").expect(exitUsage, "--rack (or DROVER_RACK)", "--join")
}

func TestAnEmptyVariableClosesAWayIn(t *testing.T) {
	sh := newShell(t, "")
	var got node.Config
	sh.Serve = func(_ context.Context, c node.Config) error { got = c; return nil }
	sh.env = map[string]string{"DROVER_AMQP": "", "DROVER_ANONYMOUS_USER": "", "DROVER_AMQP_PROXIES": "", "DROVER_LOG_LEVEL": "", "DROVER_SECRET_FILE": file(t, secret),
		"DROVER_CONFIG": file(t, "name: n1\nrack: r1\ndata: /d\njoin: [a:1]\nanonymous_user: anybody\namqp_proxies: [10.0.0.1]\n")}
	sh.run("serve").expect(0)
	if got.AMQP != "" || got.AnonymousUser != "" || len(got.AMQPProxies) > 0 {
		t.Errorf("the plain port is %q, the anonymous user %q, and the proxies %v", got.AMQP, got.AnonymousUser, got.AMQPProxies)
	}
}

func TestAnEmptyVariableGrantsNoPermission(t *testing.T) {
	sh := newShell(t, admintest.New(t, 3, 1, 1).URL(admintest.Administrator))
	sh.run("vhost add shop").expect(0)
	maps.Copy(sh.env, map[string]string{"DROVER_CONFIGURE": "", "DROVER_WRITE": "", "DROVER_READ": ""})
	if out := sh.run("permission set root --vhost shop").expect(0).stdout; strings.Contains(out, ".*") {
		t.Error(out)
	}
}

func TestInitWaitsForAStartingNodeButNotForAWrongSecret(t *testing.T) {
	sh := newShell(t, "")
	var answers []error
	sh.Init = func(_ context.Context, _ string, _ []byte, _, password string) (bool, error) {
		err := answers[0]
		answers = answers[1:]
		return password == "from-stdin", err
	}
	nobody := &net.OpError{Op: "dial", Err: errors.New("connection refused")}
	line := "init --at h:7672 --user root --secret-file " + file(t, secret) + " --password-file "
	answers = []error{nobody, nobody, nil}
	sh.run(line+"-").expect(0, "Bootstrapped")
	answers = []error{nil}
	sh.run(line+file(t, "again")).expect(0, "Nothing was changed")
	answers = []error{errors.New("wrong secret")}
	sh.run(line+"-").expect(exitError, "wrong secret")
	answers = []error{nobody}
	sh.run(line+"- --wait 0").expect(exitError, "Start `drover serve`")
	sh.run(line+file(t, "\n")).expect(exitError, "is empty")
}

func TestInitGivesUpOnAFrozenNode(t *testing.T) {
	line := "init --at h:7672 --user root --password-file - --secret-file " + file(t, secret)
	synctest.Test(t, func(t *testing.T) {
		sh := newShell(t, "")
		sh.Init = func(ctx context.Context, _ string, _ []byte, _, _ string) (bool, error) {
			<-ctx.Done()
			return false, ctx.Err()
		}
		sh.run(line).expect(exitError, "did not answer within")
	})
}

func TestInspectAnEmptyDirectory(t *testing.T) {
	sh := newShell(t, "")
	sh.Inspect = func(string) (admin.Replicas, error) { return admin.Replicas{}, nil }
	sh.run("inspect dir --json").expect(0, `"replicas": []`)
	sh.run("inspect dir").expect(0, "0 copies in dir")
}

func TestADeleteThatIsRepeatedSucceeds(t *testing.T) {
	sh := newShell(t, admintest.New(t, 3, 1, 0).URL(admintest.Administrator))
	for _, what := range []string{"user delete bob", "vhost delete shop", "permission delete app", "policy delete p", "queue delete q", "binding delete amq.direct q"} {
		sh.run(what).expect(0, "Nothing to delete")
	}
}
