package member

// HasSiblings reports whether two members are cells of one machine.
func (c Config) HasSiblings() bool { return c.hasSiblings(func(_, _ Member) bool { return true }) }

// SiblingsVoteTogether reports whether one machine has two votes on a side. No leader proposes such a Config.
func (c Config) SiblingsVoteTogether() bool {
	return c.hasSiblings(func(a, b Member) bool {
		return a.VotesOn(Before) && b.VotesOn(Before) || a.VotesOn(After) && b.VotesOn(After)
	})
}

// SpansMachines reports whether the voters and reserves are on more than one machine.
func (c Config) SpansMachines() bool {
	electors := c.Electors()
	return electors > 2 || electors == 2 && !c.hasSiblings(func(a, b Member) bool { return a.MayVote() && b.MayVote() })
}

func (c Config) hasSiblings(match func(a, b Member) bool) bool {
	for i, a := range c.Members {
		for _, b := range c.Members[:i] {
			if a.Node.IsSibling(b.Node) && match(a, b) {
				return true
			}
		}
	}
	return false
}
