package sim

import (
	"fmt"
	"io"
	"reflect"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// Users is a storm in which users are imported, changed and deleted. They are so large that a node which starts
// must fetch them in pages, and one that was away for long has missed more than anybody remembers.
func Users(seed uint64, w io.Writer) Result {
	c := newCellCluster(seed, w)
	if seed%5 == 4 {
		return c.runUpgrade((*cluster).changeUsers)
	}
	storms := []func(*cluster){func(*cluster) {}, (*cluster).blackouts, (*cluster).sicken, (*cluster).ambush}
	return c.run(func(c *cluster) {
		c.changeUsers()
		storms[seed%5](c)
	})
}

func (c *cluster) changeUsers() {
	const devices, hashBytes = 200, 6 << 10
	c.repeat(400*time.Millisecond, func() {
		var d meta.Definitions
		vhost := pick(c, "/", "fleet")
		for range 20 {
			name := fmt.Sprint("device", c.rand.IntN(devices))
			d.Users = append(d.Users, meta.User{Name: name, PasswordHash: strings.Repeat(fmt.Sprint(c.rand.IntN(10)), hashBytes)})
			d.Permissions = append(d.Permissions, meta.Permission{User: name, VHost: vhost, Read: name})
		}
		if n := c.any(c.serving); n != nil { // The story would be all hashes.
			n.loop.Post(func() { n.Feed.Do(meta.Import{Definitions: d}, func(meta.Result, error) {}) })
		}
	})
	c.repeat(3*time.Second, func() { c.order(pick[meta.Command](c, meta.PutVHost{Name: "fleet"}, meta.DeleteVHost{Name: "fleet"})) })
	var revoked []string
	c.repeat(time.Second, func() { c.addAndRevoke(func(name string) { revoked = append(revoked, name) }) })
	c.watchRevoked(&revoked)
	c.audits = append(c.audits, func() string {
		want := c.metadata.Access().Listed()
		for _, n := range c.where(c.serving) {
			if cl := n.Feed.Cluster(); n.Feed.Connected() && (!cl.CanCheckLogins() || !reflect.DeepEqual(cl.Listed(), want)) {
				return fmt.Sprintf("%s has version %d of the rights, and not all of %d", n.name, cl.Version, want.Version)
			}
		}
		return ""
	})
}

// addAndRevoke calls done once the deletion of a new user has been answered.
func (c *cluster) addAndRevoke(done func(name string)) {
	n, name := c.any(c.serving), fmt.Sprint("leaver", c.Now())
	if n == nil {
		return
	}
	p := n.process
	revoke := func() {
		p.Feed.Do(meta.DeleteUser{Name: name}, func(_ meta.Result, err error) {
			if c.tell("the deletion of %s is answered: %v", name, err); err == nil {
				c.counts["revocations"]++
				done(name)
			}
		})
	}
	p.loop.Post(func() {
		p.Feed.Do(meta.PutUser{User: meta.User{Name: name}}, func(_ meta.Result, err error) {
			if err == nil {
				p.loop.After(c.between(0, 5*time.Second), revoke)
			}
		})
	})
}

// watchRevoked requires that no node's rights go back, and that no node admits a revoked user after it has had the feed for a while.
// One that has just been woken still believes for a moment that it has the feed.
func (c *cluster) watchRevoked(revoked *[]string) {
	const period, grace = 100 * time.Millisecond, 30
	type seen struct {
		version uint64
		admits  int
		// isAwaited keeps looks from piling up at a paused node, which would take them all in the moment that it resumes.
		isAwaited bool
	}
	watched := map[*process]*seen{}
	var look func()
	look = func() {
		for _, n := range c.where(c.serving) {
			p := n.process
			if watched[p] == nil {
				watched[p] = new(seen)
			}
			if watched[p].isAwaited {
				continue
			}
			watched[p].isAwaited = true
			p.loop.Post(func() {
				s, cl, admitted := watched[p], p.Feed.Cluster(), ""
				s.isAwaited = false
				if cl.Version < s.version {
					c.failf("the rights of %s went back from version %d to %d", n.name, s.version, cl.Version)
				}
				for _, name := range *revoked {
					if _, known := cl.User(name); known && cl.CanCheckLogins() && p.Feed.Connected() {
						admitted = name
					}
				}
				if s.version, s.admits = cl.Version, s.admits+1; admitted == "" {
					s.admits = 0
				} else if s.admits > grace {
					c.failf("%s still admits %s", n.name, admitted)
				}
			})
		}
		if !c.healed {
			c.After(period, look)
		}
	}
	look()
}
