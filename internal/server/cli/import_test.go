package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

func TestAFileThatANodeCannotReadAtOnceIsImportedInParts(t *testing.T) {
	const users, memoryBytes = 12_000, 64 << 20
	c := admintest.New(t, 3, 1, 0)
	c.SetMemory(memoryBytes)
	node := httptest.NewServer(c.Handler)
	defer node.Close()
	sections := map[string][]map[string]any{"queues": {{"vhost": "/", "name": "orders", "durable": true}, {"vhost": "missing", "name": "lost", "durable": true}}}
	for i := range users {
		name := fmt.Sprintf("%0100d", i)
		sections["users"] = append(sections["users"], map[string]any{"name": name, "password_hash": "", "tags": []string{}})
		sections["permissions"] = append(sections["permissions"], map[string]any{"user": name, "vhost": "/", "configure": "", "write": ".*", "read": ".*"})
	}
	text, _ := json.Marshal(sections)
	if answer := c.Call(admintest.Administrator, http.MethodPost, "/api/definitions", string(text)); answer.Code != http.StatusRequestEntityTooLarge {
		t.Fatalf("the node answers the whole file with %d", answer.Code)
	}

	shell := newShell(t, strings.Replace(node.URL, "//", "//"+admintest.Administrator+":"+admintest.Password+"@", 1))
	path := file(t, string(text))
	shell.run("definitions import --only-vhost missing "+path).expect(exitError, "missing")
	shell.run("definitions import "+path).expect(exitRefused, "users 12,000", "queue 'lost'", "1 item could not be taken over")
	shell.run("definitions export").expect(0, fmt.Sprintf(`"user": "%0100d"`, users-1), `"name": "orders"`)
}

// largeFile has so many users that it is imported in steps, after some of its own.
func largeFile(t *testing.T, first string) string {
	users := []string{first}
	for i := range wholeFileBytesMax / 200 {
		users = append(users, fmt.Sprintf(`{"name": "%0200d", "password_hash": "", "tags": []}`, i))
	}
	return file(t, `{"users": [`+strings.Join(users, ",")+`], "queues": [{"vhost": "/", "name": "orders", "durable": true}]}`)
}

func TestALargeImportReplacesItsOwnLoginLast(t *testing.T) {
	url := admintest.New(t, 3, 1, 0).URL(admintest.Administrator)
	own := `{"name": "` + admintest.Administrator + `", "password": "the-old-brokers", "tags": ["administrator"]}`
	newShell(t, url).run("definitions import " + largeFile(t, own)).expect(0)
	newShell(t, strings.Replace(url, admintest.Password, "the-old-brokers", 1)).run("definitions export").expect(0, `"name": "orders"`)
}

func TestAClusterOfThePreviousVersionIsSentALargeFileWhole(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	c.SetVersion(version.Sixth)
	mux := http.NewServeMux()
	mux.Handle("/", c.Handler)
	mux.Handle(admin.ImportStepPath, http.NotFoundHandler())
	node := httptest.NewServer(mux)
	defer node.Close()
	shell := newShell(t, strings.Replace(node.URL, "//", "//"+admintest.Administrator+":"+admintest.Password+"@", 1))
	shell.run("definitions import " + largeFile(t, `{"name": "ann", "password_hash": "", "tags": []}`)).expect(0)
}
