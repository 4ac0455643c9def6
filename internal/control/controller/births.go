package controller

import "github.com/drover-mq/drover/internal/control/meta"

// births counts, by vhost, the declarations that are on their way from the matcher to the log. Each may make a queue or
// an exchange under the policies of a moment ago, so the sweep that answers a change of policy must begin after them.
type births map[string][]*cohort

// cohort is the declarations that began between two calls of await. A vhost's cohorts are oldest first.
type cohort struct {
	left    int
	waiting []func()
}

// birthplaces names the vhosts in which a command may make a queue or an exchange.
func birthplaces(cmd meta.Command) []string {
	switch c := cmd.(type) {
	case meta.DeclareQueue:
		return []string{c.VHost}
	case meta.DeclareExchange:
		return []string{c.Exchange.VHost}
	case meta.Readmit:
		if c.Queue != nil {
			return []string{c.Queue.VHost}
		}
	case meta.Import:
		return policedVHosts(c)
	}
	return nil
}

// begin notes a command. The caller must call end once, when the command has been applied, refused or dropped.
func (b births) begin(cmd meta.Command) (end func()) {
	vhosts := birthplaces(cmd)
	joined := make([]*cohort, len(vhosts))
	for i, vhost := range vhosts {
		if joined[i] = b.youngest(vhost); joined[i] == nil || len(joined[i].waiting) > 0 {
			joined[i] = new(cohort)
			b[vhost] = append(b[vhost], joined[i])
		}
		joined[i].left++
	}
	return func() {
		for i, vhost := range vhosts {
			joined[i].left--
			b.release(vhost)
		}
	}
}

// await calls done once the declarations that have begun in a vhost have ended. Later ones do not delay it.
func (b births) await(vhost string, done func()) {
	if c := b.youngest(vhost); c != nil {
		c.waiting = append(c.waiting, done)
	} else {
		done()
	}
}

func (b births) youngest(vhost string) *cohort {
	if cohorts := b[vhost]; len(cohorts) > 0 {
		return cohorts[len(cohorts)-1]
	}
	return nil
}

func (b births) release(vhost string) {
	for len(b[vhost]) > 0 && b[vhost][0].left == 0 {
		oldest := b[vhost][0]
		if b[vhost] = b[vhost][1:]; len(b[vhost]) == 0 {
			delete(b, vhost)
		}
		for _, done := range oldest.waiting {
			done()
		}
	}
}
