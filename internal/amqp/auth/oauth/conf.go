package oauth

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/text"
)

var (
	// confLine is KEY = VALUE. The value may be in quotes, and a comment may follow it after a space.
	// RabbitMQ also ends a value at a # without that space, where a routing key's wildcard may be meant. That is refused.
	confLine = regexp.MustCompile(`^([^\s=#]+)\s*=\s*(?:'([^']*)'|"([^"]*)"|([^\s#'"][^#]*?))(?:\s+#.*)?$`)
	// ownLine also matches near misses, so that they are refused and not skipped.
	ownLine     = regexp.MustCompile(`(?i)^[^#=.]*(oauth|drover\.|management\.oauth|\binclude\b)`)
	includeLine = regexp.MustCompile(`^include\s+([^\s#=][^#]*?)(?:\s+#.*)?$`)
	globQuoter  = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`)
)

// conf holds the lines about single sign-on from a file in the format of rabbitmq.conf. It collects all errors for finish.
type conf struct {
	values map[string]string
	used   map[string]bool
	errs   []error
}

func readConf(path string) (*conf, error) {
	c := &conf{values: map[string]string{}, used: map[string]bool{}}
	return c, c.read(path, 0)
}

// read takes in a file that so many others have included in turn.
func (c *conf) read(path string, depth int) error {
	content, err := text.ReadFile(path)
	if err != nil {
		return err
	}
	for i, line := range strings.Split(string(content), "\n") {
		line = strings.TrimSpace(line)
		if m := includeLine.FindStringSubmatch(line); m != nil {
			err = c.include(filepath.Dir(path), m[1], depth+1)
		} else if ownLine.MatchString(line) {
			err = c.set(line)
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
	}
	return nil
}

func (c *conf) set(line string) error {
	m := confLine.FindStringSubmatch(line)
	if m == nil {
		return errors.New("it is not KEY = VALUE, or include FILE. Put a space before a comment, and quotes around a value that is empty or has a #")
	}
	if _, isSet := c.values[m[1]]; isSet {
		return fmt.Errorf("%s is set twice", m[1])
	}
	c.values[m[1]] = m[2] + m[3] + m[4]
	return nil
}

func (c *conf) include(dir, pattern string, depth int) error {
	const depthMax = 8
	if depth > depthMax {
		return errors.New("the files include each other")
	}
	if !filepath.IsAbs(pattern) {
		pattern = filepath.Join(globQuoter.Replace(dir), pattern)
	}
	paths, err := filepath.Glob(pattern)
	if len(paths) == 0 {
		return cmp.Or(err, fmt.Errorf("there is no file %s to include", pattern))
	}
	for _, path := range paths {
		if err := c.read(path, depth); err != nil {
			return err
		}
	}
	return nil
}

func (c *conf) failf(format string, args ...any) {
	c.errs = append(c.errs, fmt.Errorf(format, args...))
}

func (c *conf) text(key, otherwise string) string {
	c.used[key] = true
	if value, isSet := c.values[key]; isSet {
		return value
	}
	return otherwise
}

func (c *conf) flag(key string, otherwise bool) bool {
	value := c.text(key, fmt.Sprint(otherwise))
	if value != "true" && value != "false" {
		c.failf("%s is true or false, not %q", key, value)
	}
	return value == "true"
}

func (c *conf) url(key string) string {
	value := c.text(key, "")
	if err := checkURLs(value); err != nil {
		c.failf("%s: %w", key, err)
	}
	return value
}

// only refuses every value but one.
func (c *conf) only(key, allowed, why string) {
	if c.text(key, allowed) != allowed {
		c.failf("remove %s: %s", key, why)
	}
}

func (c *conf) ignore(keys ...string) {
	for _, key := range keys {
		c.used[key] = true
	}
}

// below returns what follows a prefix in each key that has it. Numbers come in their order.
func (c *conf) below(prefix string) (names []string) {
	for key := range c.values {
		if name, found := strings.CutPrefix(key, prefix); found {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	return names
}

// each yields the names below a prefix, with their values.
func (c *conf) each(prefix string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, name := range c.below(prefix) {
			if !yield(name, c.text(prefix+name, "")) {
				return
			}
		}
	}
}

// sections returns each NAME of the keys PREFIX NAME.FIELD.
func (c *conf) sections(prefix string) []string {
	names := c.below(prefix)
	for i := range names {
		names[i], _, _ = strings.Cut(names[i], ".")
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// finish returns the errors, with one for each setting that nobody has asked for.
func (c *conf) finish() error {
	for _, key := range slices.Sorted(maps.Keys(c.values)) {
		if !c.used[key] {
			c.failf("%+q is not a setting that Drover has (see docs/single-sign-on.md)", key)
		}
	}
	return errors.Join(c.errs...)
}
