package meta

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func (f fixture) enrol(from, to int, hash string) {
	for i := from; i < to; i++ {
		name := fmt.Sprintf("device-%07d", i)
		f.rights.put(false, append(User{Name: name, PasswordHash: hash}.rows(), Permission{name, "/", "^" + name + "$", `^amq\.topic$`, "^" + name + "$"}.row())...)
	}
}

// fetch brings a mirror up to date, and returns the bytes that that took.
func fetch(t *testing.T, m *Mirror, a *Access, term uint64) (bytes int) {
	t.Helper()
	for range 1000 {
		q, _ := m.Query()
		encoded, u := Encode(a.Answer(q)), new(RightsUpdate)
		if err := Decode(encoded, u); err != nil {
			t.Fatal(err)
		}
		bytes += len(encoded)
		if m.Take(u, term); u.Next == "" {
			if _, isFetching := m.Query(); !isFetching {
				return bytes
			}
		}
	}
	t.Fatal("the mirror never has all rows")
	return 0
}

func checkMirrors(t *testing.T, m *Mirror, want *Access) {
	t.Helper()
	if got, isOutdated := m.Access(); isOutdated || !reflect.DeepEqual(got.Listed(), want.Listed()) {
		t.Fatalf("the mirror has version %d, outdated: %v; want all of %d", got.Version, isOutdated, want.Version)
	}
}

func randomChangeOfRights(r *rand.Rand) Command {
	names := []string{"a", "a\x00", "a\x00\x00b", "a\x01", "ab", "\xff"}
	user, vhost, exchange := names[r.IntN(6)], names[r.IntN(3)], names[r.IntN(2)]
	cmds := []Command{
		PutUser{User: User{Name: user, PasswordHash: strings.Repeat(fmt.Sprint(r.IntN(3)), 200<<10), Tags: []string{"management", "", "x\x00"}[r.IntN(3):]}},
		PutUser{User: User{Name: user}}, DeleteUser{Name: user}, PutVHost{Name: vhost}, PutVHost{Name: vhost}, DeleteVHost{Name: vhost},
		PutPermission{Permission: Permission{User: user, VHost: vhost, Read: fmt.Sprint(r.IntN(3))}}, DeletePermission{User: user, VHost: vhost},
		PutTopicPermission{Permission: TopicPermission{User: user, VHost: vhost, Exchange: exchange}}, DeleteTopicPermissions{User: user, VHost: vhost},
		SetLimit{Limit: Limit{Tenant{User: user}, MaxChannels, r.Int64N(3) - 1}, Clear: r.IntN(3) == 0},
		SetLimit{Limit: Limit{Tenant{VHost: vhost}, MaxQueues, 5}, Clear: r.IntN(3) == 0},
	}
	return cmds[r.IntN(len(cmds))]
}

func TestAMirrorHasSomeVersionWholeWhateverIsLostOrLate(t *testing.T) {
	for seed := range uint64(3) {
		r, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, 1)
		f.enrol(0, 6, strings.Repeat("h", 200<<10))
		versions, sent := map[uint64]*Access{0: {}}, f.Access()
		var m Mirror
		var underWay []*RightsUpdate
		var held uint64
		for range 300 {
			for range r.IntN(3) + 200*(r.IntN(100)/99) {
				f.from(Origin{}, randomChangeOfRights(r))
			}
			a := f.Access()
			q, _ := m.Query()
			versions[a.Version], underWay, sent = a, append(underWay, a.Answer(q), a.Answer(RightsQuery{Version: sent.Version})), a
			for len(underWay) > r.IntN(4) {
				i := r.IntN(len(underWay))
				if r.IntN(4) > 0 {
					m.Take(underWay[i], 1)
				}
				underWay = slices.Delete(underWay, i, i+1)
				if got, _ := m.Access(); got.Version < held || got.table.Sum() != versions[got.Version].table.Sum() {
					t.Fatalf("seed %d: after version %d the mirror has something else than %d", seed, held, got.Version)
				} else if held = got.Version; held != 0 && fmt.Sprint(got.VHostLists) != fmt.Sprint(versions[held].VHostLists) {
					t.Fatalf("seed %d: version %d has %v", seed, held, got.VHostLists)
				}
				if q, isFetching := m.Query(); isFetching && q.Version == 0 {
					t.Fatalf("seed %d: only the checksum has caught a wrong update", seed)
				}
			}
		}
		fetch(t, &m, f.Access(), 1)
		if got, _ := m.Access(); got.table.Sum() != f.Access().table.Sum() || got.Version != f.Access().Version {
			t.Fatalf("seed %d: the mirror ends with version %d", seed, got.Version)
		}
	}
}

func TestAMirrorThatFetchesAllRowsKnowsThatItLacksARevocation(t *testing.T) {
	f := newFixture(t, 1)
	var m Mirror
	f.ok(PutUser{User: User{Name: "clerk"}})
	fetch(t, &m, f.Access(), 1)
	f.ok(DeleteUser{Name: "clerk"})
	f.enrol(0, 50, strings.Repeat("h", 100<<10))

	q, _ := m.Query()
	m.Take(f.Access().Answer(q), 1)
	if a, isOutdated := m.Access(); !isOutdated || !a.HasUsers() {
		t.Errorf("after the first page it has users: %v, and knows them to be outdated: %v", a.HasUsers(), isOutdated)
	}
	fetch(t, &m, f.Access(), 0)
	checkMirrors(t, &m, f.Access())
}

func TestOnlyTheLatestLeaderTakesAMirrorToAnotherHistory(t *testing.T) {
	for name, count := range map[string]int{"a shorter one": 1, "one as long": 2, "a longer one": 3} {
		t.Run(name, func(t *testing.T) {
			ours, theirs := newFixture(t, 1), newFixture(t, 1)
			ours.enrol(0, 2, "ours")
			theirs.enrol(0, count, "theirs")
			var m Mirror
			fetch(t, &m, ours.Access(), 5)
			if count == 1 {
				fetch(t, &m, theirs.Access(), 0)
				fetch(t, &m, theirs.Access(), 4)
				checkMirrors(t, &m, ours.Access())
			}
			fetch(t, &m, theirs.Access(), 6)
			checkMirrors(t, &m, theirs.Access())
		})
	}
}

func TestOneChangeCostsTheSameBesideManyUsers(t *testing.T) {
	cost := func(users int) (sent int, allocated uint64) {
		f := newFixture(t, 1)
		f.enrol(0, users, strings.Repeat("h", 60))
		var m Mirror
		fetch(t, &m, f.Access(), 1)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for _, cmd := range []Command{PutUser{User: User{Name: "new"}}, PutPermission{Permission: Permission{User: "new", VHost: "/"}}, DeleteUser{Name: "new"}} {
			earlier := f.Access()
			f.ok(cmd)
			sent += fetch(t, &m, f.Access(), 1)
			if changed, ok := f.Access().UsersChangedSince(earlier); !ok || len(changed) != 1 || !changed["new"] {
				t.Errorf("%T has changed %v, %v", cmd, changed, ok)
			}
		}
		runtime.ReadMemStats(&after)
		checkMirrors(t, &m, f.Access())
		return sent, after.TotalAlloc - before.TotalAlloc
	}
	fewSent, _ := cost(10)
	if sent, allocated := cost(10_000); sent > fewSent+64 || allocated > 256<<10 {
		t.Errorf("three changes sent %d bytes, against %d beside ten users, and allocated %d", sent, fewSent, allocated)
	}
}

func BenchmarkChangeOfAUser(b *testing.B) {
	for _, users := range []int{10, 500_000} {
		b.Run(fmt.Sprint(users), func(b *testing.B) {
			f := newFixture(b, 1)
			f.enrol(0, users, strings.Repeat("h", 60))
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				f.ok(PutUser{User: User{Name: fmt.Sprintf("device-%07d", i*7919%users), PasswordHash: fmt.Sprintf("%060d", i)}})
			}
			b.ReportMetric(float64(f.Access().table.Bytes())/float64(users), "B/user")
		})
	}
}

func BenchmarkImportOfAUser(b *testing.B) {
	f := newFixture(b, 1)
	var d Definitions
	for i := range b.N {
		name := fmt.Sprintf("device-%07d", i)
		d.Users = append(d.Users, User{Name: name, PasswordHash: fmt.Sprintf("%060d", i)})
		d.Permissions = append(d.Permissions, Permission{name, "/", "^" + name + "$", `^amq\.topic$`, "^" + name + "$"})
	}
	b.ReportAllocs()
	b.ResetTimer()
	for _, part := range (Import{Definitions: d}).Split() {
		f.ok(part)
	}
}
