package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAConfigFileIsReadWholeOrRefused(t *testing.T) {
	root := new(cobra.Command)
	for _, name := range []string{"name", "anchor-dir", "force"} {
		root.Flags().String(name, "", "")
	}
	_ = root.Flags().SetAnnotation("force", typedOnly, nil)
	for content, want := range map[string]string{
		"\ufeff---\r\nname: a\r\n---\r\n": "map[name:a]",
		"name: null\nanchor-dir: ~":       "map[anchor-dir: name:]",
		"name: 'null'":                    "map[name:null]",
		"# nothing":                       "map[] <nil>",
		" name: a\nanchor-dir: b":         "all indented alike",
		"name: a\n---\nanchor-dir: b":     "a second document",
		"name: a\nname: b":                "already defined",
		"anchor-dir: a\nanchor_dir: b":    "anchor-dir is set twice",
		"force: true":                     "no command has a flag --force that a file can set",
		"name: z\xfcrich":                 "line 1, is not UTF-8",
	} {
		if got := fmt.Sprint(readConfig(file(t, content), root)); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", content, got, want)
		}
	}
}

func TestPasswordsAndTokensAreReadAsTheyWereTyped(t *testing.T) {
	for _, content := range []string{"ä", "\ufeffä\r\n", "\xff\xfe\xe4\x00\r\x00\n\x00", "\nä\n  \n"} {
		if got, err := readPassword(file(t, content), nil); got != "ä" {
			t.Errorf("the password in %q is %q: %v", content, got, err)
		}
		if got, err := tokenIn(file(t, content))(t.Context()); got != "ä" {
			t.Errorf("the token in %q is %q: %v", content, got, err)
		}
	}
	for _, content := range []string{"a\nb", "\xe4", "\ufeff\n"} {
		if got, err := readPassword("-", strings.NewReader(content)); err == nil {
			t.Errorf("%q was taken for the password %q", content, got)
		}
	}
}
