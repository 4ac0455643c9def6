package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/drover-mq/drover/internal/base/text"
)

// readConfig reads a flat YAML file. One file may serve several commands, but
// a key that none of them takes from a file is a mistake.
func readConfig(path string, root *cobra.Command) (map[string]string, error) {
	if path == "" {
		return nil, nil
	}
	content, err := text.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the --config file: %w", err)
	}
	doc, err := decodeWhole(content)
	if err != nil {
		return nil, fmt.Errorf("the --config file %s should hold lines such as `name: n1`, all indented alike: %w", path, err)
	}
	values := map[string]string{}
	for key, node := range doc {
		flag := strings.ReplaceAll(key, "_", "-")
		var items []string
		switch _, isSet := values[flag]; {
		case !takesFromFile(root, flag):
			return nil, fmt.Errorf("%s, line %d: no command has a flag --%s that a file can set", path, node.Line, flag)
		case isSet:
			return nil, fmt.Errorf("%s, line %d: %s is set twice", path, node.Line, flag)
		case node.ShortTag() == "!!null": // `zone: null` and `zone: ~` mean the same as `zone:`.
		case node.Kind == yaml.ScalarNode:
			items = []string{node.Value}
		case node.Decode(&items) != nil:
			return nil, fmt.Errorf("%s, line %d: %s must be a value or a list of values", path, node.Line, key)
		}
		values[flag] = strings.Join(items, ",")
	}
	return values, nil
}

// decodeWhole refuses settings after the end of the first document. A first line that is indented ends it too.
func decodeWhole(content []byte) (settings map[string]yaml.Node, _ error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var doc map[string]yaml.Node
		switch err := decoder.Decode(&doc); {
		case errors.Is(err, io.EOF):
			return settings, nil
		case err != nil:
			return nil, err
		case len(settings) == 0:
			settings = doc
		case len(doc) > 0:
			return nil, errors.New("it has a second document: remove the line `---` between them")
		}
	}
}

func takesFromFile(cmd *cobra.Command, name string) bool {
	for _, child := range cmd.Commands() {
		if takesFromFile(child, name) {
			return true
		}
	}
	f := cmd.Flags().Lookup(name)
	if f == nil {
		return false
	}
	_, isTypedOnly := f.Annotations[typedOnly]
	return !isTypedOnly
}
