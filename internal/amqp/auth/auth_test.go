package auth

import (
	"context"
	"crypto/md5"
	"crypto/sha512"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/bcrypt"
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
	costly := base64.StdEncoding.EncodeToString([]byte(strings.Replace(decoy, "$10$", "$31$", 1)))
	for _, c := range [][2]string{{"", "not base64"}, {"", "c2hvcnQ="}, {"rot13", "c2hvcnQ="}, {bcryptAlgorithm, costly}} {
		if _, err := ImportHash(c[0], c[1]); err == nil {
			t.Errorf("accepted %q", c)
		}
	}
}

// A malformed decoy would be refused at once, and give unknown users away.
func TestDecoyCostsAsMuchAsARealHash(t *testing.T) {
	if cost, _ := bcrypt.Cost([]byte(decoy)); cost != bcrypt.DefaultCost {
		t.Errorf("cost %d", cost)
	}
	if err := bcrypt.CompareHashAndPassword([]byte(decoy), nil); !errors.Is(err, bcrypt.ErrMismatchedHashAndPassword) {
		t.Error(err)
	}
	if matches("", "") {
		t.Error("a user without a password logged in")
	}
}

func countingVerifier() (*Verifier, *atomic.Int64) {
	v, hashes := NewVerifier(), new(atomic.Int64)
	v.matches = func(stored, password string) bool {
		hashes.Add(1)
		time.Sleep(50 * time.Millisecond)
		return stored == password
	}
	return v, hashes
}

func TestIdenticalLoginsHashOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, hashes := countingVerifier()
		var wg sync.WaitGroup
		for range 1000 {
			wg.Go(func() {
				if !v.Verify(t.Context(), "here", "u", "pw", "pw") {
					t.Error("refused")
				}
			})
		}
		wg.Wait()
		if !v.Verify(t.Context(), "here", "u", "pw", "pw") || hashes.Load() != 1 {
			t.Errorf("%d hashes", hashes.Load())
		}
		if v.Verify(t.Context(), "here", "u", "pw", "wrong") || v.Verify(t.Context(), "here", "u", "changed", "pw") {
			t.Error("a remembered login let in another")
		}
	})
}

func TestMemoryIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, _ := countingVerifier()
		for i := range rememberedMax + 10 {
			v.Verify(t.Context(), "here", fmt.Sprint(i), "pw", "pw")
		}
		if len(v.remembered) != rememberedMax || len(v.running) != 0 {
			t.Errorf("%d remembered, %d running", len(v.remembered), len(v.running))
		}
	})
}

func TestGivingUpDoesNotRefuseOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, _ := countingVerifier()
		v.freeSlots = 1
		impatient, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		go v.Verify(t.Context(), "here", "other", "x", "x")
		synctest.Wait()
		go v.Verify(impatient, "here", "u", "pw", "pw")
		synctest.Wait()
		if !v.Verify(t.Context(), "here", "u", "pw", "pw") {
			t.Error("refused")
		}
	})
}

func TestAFloodDelaysOtherOriginsByOneHash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, hashes := countingVerifier()
		v.freeSlots = 1
		v.Verify(t.Context(), "elsewhere", "known", "pw", "pw")
		flood, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		var guessers sync.WaitGroup
		for i := range 1000 {
			guessers.Go(func() { v.Verify(flood, "attacker", "known", "pw", fmt.Sprint(i)) })
		}
		time.Sleep(200 * time.Millisecond)

		began := time.Now()
		if !v.Verify(t.Context(), "bystander", "u", "pw", "pw") || time.Since(began) > 100*time.Millisecond {
			t.Errorf("a first login took %v", time.Since(began))
		}
		if v.Verify(flood, "attacker", "known", "pw", "pw") {
			t.Error("a right guess skipped the line, so the wrong ones need not be waited for")
		}
		guessers.Wait()
		guesses, failures := int(hashes.Load())-2, v.TakeFailures()
		if guesses > freeFailures+21 || len(failures) != 1 || failures[0] != (Failure{"attacker", "known", guesses}) {
			t.Errorf("%d guesses in 10 s, recorded as %v", guesses, failures)
		}
	})
}

func TestCostlyPatternsAreRefused(t *testing.T) {
	for _, pattern := range []string{
		`((a?){30}){30}(b*){500}`,
		`(?i)[B-𞥂B-𞥂]`, `(?si:[B-\x{1e942}B-\x{1e942}])`, `(?i)[` + strings.Repeat(`B-ǿ`, 1000) + `]`,
		`^\pL{900}`, `[` + strings.Repeat(`\pL`, 2000) + `]`,
	} {
		if _, err := Compile(pattern, "", ""); err == nil {
			t.Errorf("accepted %.40s", pattern)
		}
	}
}

func TestUsualPatternsCostLittleForEachByte(t *testing.T) {
	for pattern, want := range map[string]int{
		`.*`: 0, `^orders\..*`: 0, `^q[0-9]$`: 0, `\.dlq$`: 2, `^\pL+`: 44, `(?i)^[а-я]`: 0, `xxxxy`: 4, `^(?:x?){9}`: 27,
	} {
		if _, cost, err := CompilePattern(pattern); err != nil || cost.PerByte > want || cost.PerByte < want-2 {
			t.Errorf("%s costs %+v, want %d for each byte: %v", pattern, cost, want, err)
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
	if _, err := Compile(`^(?!amq\.)`, "", ""); err == nil {
		t.Error("accepted look-ahead")
	}
	if RoleOf([]string{"monitoring", "administrator"}) != Administrator || RoleOf([]string{"monitoring"}) != Monitoring || RoleOf([]string{"management"}) != Management {
		t.Error("wrong role")
	}
}

func BenchmarkVerify(b *testing.B) {
	stored, _ := HashPassword("secret")
	v := NewVerifier()
	for _, c := range [][3]string{{"remembered", stored, "secret"}, {"wrong", stored, "guess"}, {"unknown-user", "", "guess"}} {
		v.Verify(b.Context(), "here", "u", c[1], c[2])
		b.Run(c[0], func(b *testing.B) {
			for b.Loop() {
				v.Verify(b.Context(), "here", "u", c[1], c[2])
			}
		})
	}
}
