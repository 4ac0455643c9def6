package form

import (
	"net/url"
	"strings"
)

// A Keyholder stands for a user whose connection may have gone. It is a prefix, and then a local user's name.
// Or it is another prefix, a token's name if it is a declarer, a space, and a text of auth.KeyScopes.
// From version.Seventh on, a local user who publishes over MQTT has a third prefix, its client ID, a space, and its name.
type Keyholder string

const (
	localKeyholder  = "u"
	tokenKeyholder  = "t"
	deviceKeyholder = "d"
)

// HolderOfUser returns that of a local user.
func HolderOfUser(name string) Keyholder { return Keyholder(localKeyholder + name) }

// HolderOfDevice returns that of a local user's client of MQTT.
func HolderOfDevice(name, clientID string) Keyholder {
	return Keyholder(deviceKeyholder + url.QueryEscape(clientID) + " " + name)
}

// User undoes HolderOfUser and HolderOfDevice.
func (k Keyholder) User() (name string, isLocal bool) {
	if strings.HasPrefix(string(k), deviceKeyholder) {
		_, name, isLocal = strings.Cut(string(k), " ")
		return name, isLocal
	}
	return strings.CutPrefix(string(k), localKeyholder)
}

// ClientID is empty unless k comes from HolderOfDevice.
func (k Keyholder) ClientID() string {
	rest, isDevice := strings.CutPrefix(string(k), deviceKeyholder)
	if !isDevice {
		return ""
	}
	escaped, _, _ := strings.Cut(rest, " ")
	id, _ := url.QueryUnescape(escaped) // Only the broker writes it.
	return id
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
