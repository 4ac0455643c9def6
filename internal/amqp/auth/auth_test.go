package auth

import (
	"crypto/md5"
	"crypto/sha512"
	"encoding/base64"
	"strings"
	"testing"
)

func TestNewPasswordsSurviveExport(t *testing.T) {
	stored, err := HashPassword("secret")
	if err != nil {
		t.Fatal(err)
	}
	if again, err := ImportHash(ExportHash(stored)); err != nil || again != stored {
		t.Fatalf("after export and import: %q, %v", again, err)
	}
	if !matches(stored, "secret") || matches(stored, "Secret") {
		t.Error("the hash must fit its own password only")
	}
	for _, bad := range []string{"", strings.Repeat("x", passwordBytesMax+1)} {
		if _, err := HashPassword(bad); err == nil {
			t.Errorf("accepted a password of %d bytes", len(bad))
		}
	}
}

func TestRabbitHashes(t *testing.T) {
	salted := func(digest []byte) string {
		return base64.StdEncoding.EncodeToString(append([]byte("salt"), digest...))
	}
	sum512, sumMD5 := sha512.Sum512([]byte("salttest12")), md5.Sum([]byte("salttest12"))
	for algorithm, hash := range map[string]string{
		// The worked example in RabbitMQ's documentation of passwords.
		"":                               "kI3GCqW5JLMJa4iX1lo7X4D6XbYqlLgxIs30+P6tENUV2POR",
		"rabbit_password_hashing_sha512": salted(sum512[:]),
		"rabbit_password_hashing_md5":    salted(sumMD5[:]),
	} {
		stored, err := ImportHash(algorithm, hash)
		if err != nil || !matches(stored, "test12") {
			t.Errorf("%q: refused the right password (%v)", algorithm, err)
		}
		if matchesRabbit(algorithm, hash, "test13") {
			t.Errorf("%q: accepted a wrong password", algorithm)
		}
		if _, exported := ExportHash(stored); exported != hash {
			t.Errorf("%q: exported as %q", algorithm, exported)
		}
	}
}

func TestImportRefusals(t *testing.T) {
	costly := base64.StdEncoding.EncodeToString([]byte("$2a$31$" + strings.Repeat(".", 53)))
	for _, c := range [][2]string{{"", "not base64"}, {"", "c2hvcnQ="}, {"rot13", "c2hvcnQ="}, {bcryptAlgorithm, costly}} {
		if _, err := ImportHash(c[0], c[1]); err == nil {
			t.Errorf("accepted %q", c)
		}
	}
}

func TestPermissions(t *testing.T) {
	p, err := Compile("", "^orders$", "log")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		access Access
		name   string
		want   bool
	}{
		{Configure, "anything", false}, {Write, "orders", true}, {Write, "orders2", false}, {Read, "app.log.1", true},
	} {
		if p.Allows(c.access, c.name) != c.want {
			t.Errorf("%v %q: want %v", c.access, c.name, c.want)
		}
	}
	if (*Permission)(nil).Allows(Read, "q") {
		t.Error("nil allowed something")
	}
	if p, _ := Compile(`^(?!amq\.)`, "", ""); !p.Allows(Configure, "orders") || p.Allows(Configure, "amq.topic") {
		t.Error("lookahead does not work")
	}
	if RoleOf([]string{"monitoring", "administrator"}) != Administrator || RoleOf([]string{"monitoring"}) != Monitoring || RoleOf([]string{"management"}) != Management {
		t.Error("wrong role")
	}
}
