package auth

import (
	"maps"
	"slices"
)

// Without a hash, nothing tells a user's first login on a node from the guesses that come with it from the
// same address, and a thousand hashes take a minute. That is when it matters most, since a drain moves clients
// to nodes that have not seen them. So a node at which attempts pile up asks the others what they have seen.
//
// An answer is only a hint: it says which attempt to hash first. A node accepts or refuses a password by its
// own hash alone, so no answer, however false, lets anybody in or keeps anybody out.

// backlogMin is how many attempts must wait for a hash before that is worth a question.
const backlogMin = 4

// RightLogin says which login is the right one for an account: a user with one stored hash.
type RightLogin struct{ Account, Login Fingerprint }

// Wanted returns the accounts for which attempts wait without a hint, if many attempts wait.
func (v *Verifier) Wanted() []Fingerprint {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.waiting) < backlogMin {
		return nil
	}
	accounts := map[Fingerprint]bool{}
	for _, a := range v.waiting {
		if _, hinted := v.hints[a.account]; !hinted {
			accounts[a.account] = true
		}
	}
	return slices.Collect(maps.Keys(accounts))
}

// Known answers another node's Wanted.
func (v *Verifier) Known(accounts []Fingerprint) (known []RightLogin) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, account := range accounts {
		if login, ok := v.right[account]; ok {
			known = append(known, RightLogin{account, login})
		}
	}
	return known
}

// Learn takes what another node has Known as hints.
func (v *Verifier) Learn(known []RightLogin) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, k := range known {
		remember(v.hints, k.Account, k.Login)
	}
}

// NotePassword remembers a password from which the stored hash has just been made.
func (v *Verifier) NotePassword(user, stored, password string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	remember(v.right, fingerprint(user, stored), fingerprint(user, stored, password))
}
