package form

import (
	"net/url"
	"strings"
)

// A Keyholder stands for a user whose connection may have gone. It is a prefix, and then a local user's name.
// Or it is another prefix, a token's name if it is a declarer, a space, and a text of auth.KeyScopes.
type Keyholder string

const (
	localKeyholder = "u"
	tokenKeyholder = "t"
)

// HolderOfUser returns that of a local user.
func HolderOfUser(name string) Keyholder { return Keyholder(localKeyholder + name) }

// User undoes HolderOfUser.
func (k Keyholder) User() (name string, isLocal bool) {
	return strings.CutPrefix(string(k), localKeyholder)
}

// HolderOfToken returns that of a token's bearer.
func HolderOfToken(name, scopes string) Keyholder {
	return Keyholder(tokenKeyholder + url.QueryEscape(name) + " " + scopes)
}

// Token undoes HolderOfToken.
func (k Keyholder) Token() (escapedName, scopes string, isToken bool) {
	rest, isToken := strings.CutPrefix(string(k), tokenKeyholder)
	escapedName, scopes, _ = strings.Cut(rest, " ")
	return escapedName, scopes, isToken
}
