package auth

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

const (
	// failuresMax bounds the Failures that are told apart between two calls of TakeFailures.
	failuresMax = 8
	// nameBytesMax is how much of a name that a stranger chose is kept.
	nameBytesMax = 64
)

// Failure counts the logins that failed for one user from one origin. When there are too
// many of them to list, the User is empty, and then the Origin too.
type Failure struct {
	Origin, User string
	Count        int
}

// failureLog holds each count under a Failure whose own Count is zero.
type failureLog map[Failure]int

func (l *failureLog) add(from, user string) {
	if *l == nil {
		*l = failureLog{}
	}
	key := Failure{Origin: from, User: strings.Clone(user[:min(len(user), nameBytesMax)])}
	if (*l)[key] == 0 && len(*l) >= failuresMax/2 {
		key.User = ""
	}
	if (*l)[key] == 0 && len(*l) >= failuresMax {
		key.Origin = ""
	}
	(*l)[key]++
}

// NoteFailure records a login that was refused. Verify calls it for its own.
func (v *Verifier) NoteFailure(from, user string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failures.add(from, user)
}

// TakeFailures returns the logins that have failed since the last call.
func (v *Verifier) TakeFailures() []Failure {
	v.mu.Lock()
	defer v.mu.Unlock()
	list := slices.SortedFunc(maps.Keys(v.failures), func(a, b Failure) int {
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.User, b.User))
	})
	for i := range list {
		list[i].Count = v.failures[list[i]]
	}
	v.failures = nil
	return list
}
