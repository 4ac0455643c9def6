package core

import (
	"errors"
	"testing"
	"time"
)

// All voters go back to before a member joined, and serve. The member knew their lost runs, which proves it to them.
func TestVotersThatHaveForgottenAMemberStopWhenTheyMeetIt(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		voters := r.nodes[:3:3]
		restore := backUp(voters...)
		member := r.add(nil)
		r.await("the member joins", member.Joined)
		r.RunFor(5 * time.Second)
		r.crash(r.nodes...)
		restore()
		disproved := 0
		for _, n := range voters {
			n.flags = func(c *Config) {
				c.OnFatal = func(err error) {
					if errors.Is(err, ErrUntrustedDisk) {
						disproved++
					}
				}
			}
		}
		r.start(voters...)
		r.converge(voters[0])
		r.start(member)
		r.await("a voter is disproved", func() bool { return disproved > 0 })
	})
}
