package meta

import "math"

// Perform applies a command in a State that has no cluster, such as that of a rehearsal. It then does at once what
// a controller would do for policies and holds, as if every queue confirmed. The entry gives the time and the bounds.
func (s *State) Perform(e Entry, cmd Command) (Result, error) {
	command, err := EncodeCommand(cmd)
	if err != nil {
		return Result{}, err
	}
	e.Requests = []Request{{Command: command}}
	outcomes, err := s.Apply(e)
	if err != nil {
		return Result{}, err
	}
	out, isDue := outcomes[0], map[string]bool{}
	if out.Err != nil {
		return Result{}, out.Err
	}
	for _, change := range out.Changes.Policies {
		isDue[change.VHost] = true
	}
	for _, vhost := range out.Changes.Holds {
		isDue[vhost] = true
	}
	for _, vhost := range sortedKeys(isDue) {
		for s.Holds[vhost].Phase != Building {
			var found []Matched
			for sweep := s.SweepVHost(vhost); !sweep.Done(); {
				found = append(found, sweep.Next(s.VHosts.Policies(vhost), math.MaxInt, math.MaxInt)...)
			}
			s.run(ApplyPolicies{VHost: vhost, Matches: found})
			if !s.Holds[vhost].Active() {
				break
			}
			s.run(AdvanceHold{VHost: vhost, Step: s.Holds[vhost].Step})
		}
	}
	return out.Result, nil
}
