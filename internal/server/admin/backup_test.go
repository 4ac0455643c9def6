package admin_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
	"github.com/drover-mq/drover/internal/server/backup"
)

func TestAnOlderCommandCanNeitherBackUpNorRestore(t *testing.T) {
	c := admintest.New(t, 3, 1, 1)
	post := func(path, known string) (int, string) {
		const emptyMap = "\xa0"
		r := admintest.Request(admintest.Administrator, http.MethodPost, path, emptyMap)
		r.Header.Set("Content-Type", backup.ContentType)
		r.Header.Set(admin.KnownVersionHeader, known)
		answer := admintest.Serve(c.Handler, r)
		return answer.Code, answer.Body.String()
	}
	for _, path := range []string{admin.BackupQueuesPath, admin.BackupReadPath, admin.BackupRetainedPath, admin.RestorePath, admin.RestoreRecordPath} {
		for _, known := range []string{"", fmt.Sprint(uint64(version.Supported.Newest - 1))} {
			if code, body := post(path, known); code != http.StatusBadRequest || !strings.Contains(body, "older release") {
				t.Errorf("%s answers a command that knows version %q with %d: %s", path, known, code, body)
			}
		}
	}
	if code, body := post(admin.BackupQueuesPath, fmt.Sprint(uint64(version.Supported.Newest))); code != http.StatusOK {
		t.Errorf("its own command gets %d: %s", code, body)
	}
}

// A slowBody says when it is first read, and then waits.
type slowBody struct {
	isRead chan<- struct{}
	end    <-chan struct{}
}

func (b slowBody) Read([]byte) (int, error) {
	b.isRead <- struct{}{}
	<-b.end
	return 0, io.EOF
}

func TestARestoresLargeRequestsAreReadOneAfterAnother(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	c.SetMemory(256 << 20)
	isRead, end := make(chan struct{}, 2), make(chan struct{})
	var requests sync.WaitGroup
	for range cap(isRead) {
		r := admintest.Request(admintest.Administrator, http.MethodPost, admin.RestorePath, "")
		r.Header.Set("Content-Type", backup.ContentType)
		r.Header.Set(admin.KnownVersionHeader, fmt.Sprint(uint64(version.Supported.Newest)))
		r.Body, r.ContentLength = io.NopCloser(slowBody{isRead, end}), 8<<20
		requests.Go(func() { admintest.Serve(c.Handler, r) })
	}
	<-isRead
	select {
	case <-isRead:
		t.Error("both are read at once")
	case <-time.After(time.Second):
	}
	select {
	case <-isRead:
	case <-time.After(30 * time.Second):
		t.Error("a request that sends nothing keeps the other waiting")
	}
	close(end)
	requests.Wait()
}
