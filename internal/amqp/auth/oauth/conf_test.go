package oauth

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestNoSettingIsMisreadOrSkipped(t *testing.T) {
	const alias = "auth_oauth2.scope_aliases.interns ="
	for settings, want := range map[string]string{
		alias + " # mq.tag:administrator":                  "line 3: it is not KEY = VALUE",
		alias + " mq.tag:monitoring# mq.tag:administrator": "line 3: it is not KEY = VALUE",
		alias + " 'mq.tag:monitoring' mq.tag:management":   "line 3: it is not KEY = VALUE",
		alias: "line 3: it is not KEY = VALUE",
		"auth_oauth2.issuer = https://other.test": "line 3: auth_oauth2.issuer is set twice",
		"Auth_OAuth2.algorithms.1 = ES256":        "is not a setting",
		"\u200bauth_oauth2.algorithms.1 = ES256":  `"\u200bauth_oauth2.algorithms.1" is not a setting`,
		"# z\xfcrich":                             "line 3, is not UTF-8",
		"include conf.d/*.conf":                   "line 3: there is no file",
		"include more.conf# a comment":            "line 3: it is not KEY = VALUE",
		"Include = more.conf":                     "is not a setting",
		"include file":                            "is set twice",
	} {
		wantError(t, settings, errorOf(ReadSettings(file(t, usual+settings))), want)
	}
	wantError(t, "a circle", errorOf(ReadSettings(file(t, "include file"))), "include each other")
}

func TestCommentsMarksAndIncludesAreUnderstood(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "etc[1]")
	must(0, os.MkdirAll(filepath.Join(dir, "conf.d"), 0o700))
	for name, content := range map[string]string{
		"main":          "\ufeffdrover.a = 1 2 # it's 3\r\ndrover.b='x.#' # 'y'\r\ninclude conf.d/*.conf # the rest\r\ndefault_users.oauth.tags = x#y",
		"conf.d/1.conf": "\ufeffdrover.c = ''",
		"conf.d/2.conf": "include ../more",
		"more":          "drover.d = a=b",
	} {
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	if got := fmt.Sprint(must(readConf(filepath.Join(dir, "main"))).values); got != "map[drover.a:1 2 drover.b:x.# drover.c: drover.d:a=b]" {
		t.Error("got", got)
	}
}
