package rabbit

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// propertiesKey tells apart the bindings between one pair. It has RabbitMQ's
// form, "key~digest", but not its digest.
func propertiesKey(b meta.Binding) string {
	key := strings.ReplaceAll(url.QueryEscape(b.Key), "~", "%7E")
	switch {
	case len(b.Args) > 0 || key == "":
		return key + "~" + digestOf(b.Args)
	case key == "." || key == "..": // A browser would resolve these in a path.
		return strings.Repeat("%2E", len(key))
	}
	return key
}

// digestOf is empty if there are no arguments.
func digestOf(args amqp.Table) string {
	if len(args) == 0 {
		return ""
	}
	text, _ := json.Marshal(args) // A stored table always encodes, with sorted keys.
	if shown := new(amqp.Table); json.Unmarshal(text, shown) != nil || shown.Digest() != args.Digest() {
		return args.Digest() // JSON would show other arguments alike.
	}
	digest := sha256.Sum256(text)
	return base64.RawURLEncoding.EncodeToString(digest[:9])
}

var escape = regexp.MustCompile(`\+|%[[:xdigit:]]{2}`)

// pathKey reads the last part of a binding's path as RabbitMQ does. Once the path is unescaped, the key is unescaped
// again, and a percent sign that begins no escape stands for itself. So most keys have many spellings.
func pathKey(r *http.Request) (key, digest string) {
	key, digest, _ = strings.Cut(part(r, "name"), "~")
	return escape.ReplaceAllStringFunc(key, func(escaped string) string {
		char, _ := url.QueryUnescape(escaped) // The pattern matches only what is valid.
		return char
	}), digest
}

// pathBinding finds the binding that the path names. A key with a plus, a tilde or a percent sign that was escaped only once
// reads as another key. A 404 would then pass for "deleted", and a guess could delete the wrong binding. So that is refused.
func (a *API) pathBinding(r *http.Request, d *meta.Definitions) (meta.Binding, error) {
	key, digest := pathKey(r)
	missing := notFound("binding", part(r, "name"))
	for b, err := range a.eachBinding(r, d.VHosts, part(r, "source"), pathDestinationQueue(r)) {
		switch {
		case err != nil:
			return b, err
		case !joins(r, b):
		case b.Key == key && digestOf(b.Args) == digest:
			return b, nil
		case part(r, "name") != "~" && propertiesKey(b) == r.PathValue("name"), b.Key == part(r, "name") && b.Key != key && key != "":
			missing = badRequest("no binding has the key %q, which this path means. For the one with the key %q, end the path with %s",
				key, b.Key, url.PathEscape(propertiesKey(b)))
		}
	}
	return meta.Binding{}, missing
}
