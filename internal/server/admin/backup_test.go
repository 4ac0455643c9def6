package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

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
