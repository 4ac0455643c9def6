package meta

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

func limitedTo(length int64) Policy {
	return Policy{VHost: "/", Name: "p", Pattern: "^q", ApplyTo: "queues", Definition: amqp.Table{"max-length": length}}
}

func TestAConditionalCommandChangesOnlyWhatItExpects(t *testing.T) {
	f := newFixture(t, 1)
	user := func(tag string, e Expected) Command {
		return PutUser{User: User{Name: "ann", Tags: []string{tag}}, If: e}
	}
	reading := func(pattern string) Permission { return Permission{User: "admin", VHost: "v", Read: pattern} }
	f.ok(PutVHost{Name: "v"})
	for _, kind := range []struct {
		first, second, remove func(Expected) Command
		fingerprint           func() Expected
	}{{
		func(e Expected) Command { return user("a", e) },
		func(e Expected) Command { return user("b", e) },
		func(e Expected) Command { return DeleteUser{Name: "ann", If: e} },
		func() Expected { u, _ := f.Access().User("ann"); return u.Fingerprint() },
	}, {
		func(e Expected) Command { return PutPermission{Permission: reading("a"), If: e} },
		func(e Expected) Command { return PutPermission{Permission: reading("b"), If: e} },
		func(e Expected) Command { return DeletePermission{User: "admin", VHost: "v", If: e} },
		func() Expected { p, _ := f.Access().Permission("admin", "v"); return p.Fingerprint() },
	}, {
		func(e Expected) Command { return PutPolicy{Policy: limitedTo(1), If: e} },
		func(e Expected) Command { return PutPolicy{Policy: limitedTo(2), If: e} },
		func(e Expected) Command { return DeletePolicy{VHost: "/", Name: "p", If: e} },
		func() Expected { return f.Definitions(true).Policies[0].Fingerprint() },
	}} {
		f.refused(kind.first(Present), Unexpected, "no longer exists")
		f.ok(kind.first(Absent))
		f.refused(kind.second(Absent), Unexpected, "exists already")
		shown := kind.fingerprint()
		f.ok(kind.second(shown))
		f.refused(kind.first(shown), Unexpected, "has changed")
		f.refused(kind.remove(shown), Unexpected, "has changed")
		f.ok(kind.second(Present))
		shown = kind.fingerprint()
		f.ok(kind.remove(shown))
		f.refused(kind.second(shown), Unexpected, "no longer exists")
	}
	f.refused(PutPolicy{Policy: Policy{VHost: "missing", Name: "p"}, If: Absent}, NotFound, "no vhost")
}

// An older binary skips the field, and all copies must agree.
func TestAConditionIsIgnoredBeforeItsVersion(t *testing.T) {
	f := newFixture(t, 1)
	f.Upgrade = Upgrade{version.Third - 1, version.Third - 1}
	f.ok(PutPolicy{Policy: limitedTo(1)})
	f.ok(PutPolicy{Policy: limitedTo(2), If: Absent})
}

// Copies that run different releases must reach the same verdict.
func TestFingerprintsNeverChange(t *testing.T) {
	got := [...]Expected{limitedTo(1).Fingerprint(), User{Name: "ann", PasswordHash: "hash", Tags: []string{"a"}, Serial: 7}.Fingerprint(), Permission{"ann", "/", "a", "b", "c"}.Fingerprint()}
	if want := [...]Expected{"ka1oyeBpSlahslfci8B6ZK27", "So5jPC1EqMiANb6O1evu7hc0", "Geawjw3HJ2wcLox1ujuOo81k"}; got != want {
		t.Errorf("got %q", got)
	}
}

func TestAnExchangesDeletionHeedsItsConditionFromVersionFour(t *testing.T) {
	for _, v := range []version.Number{version.Third, version.Fourth} {
		f := newFixture(t, 3)
		f.Upgrade = Upgrade{v, v}
		deletion := DeleteExchange{VHost: "/", Name: "x", If: Exchange{Type: "direct"}.Fingerprint()}
		f.ok(deletion) // Somebody else was faster.
		made := f.ok(DeclareExchange{Exchange: Exchange{VHost: "/", Name: "x", Type: "topic"}}).Exchange
		if v == version.Fourth {
			f.refused(deletion, Unexpected, "has changed")
			deletion.If = made.Fingerprint()
		}
		if !f.ok(deletion).Changed {
			t.Errorf("under version %d the exchange stays", v)
		}
	}
}
