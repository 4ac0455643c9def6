// Package fleet measures a cluster that somebody else started, on any number
// of machines, through nothing but its nodes' HTTP ports.
package fleet

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/drover-mq/drover/test/lab/observe"
)

const askingMax = 64

// Node is a node's name, and the way to ask it.
type Node struct {
	Name string
	observe.Client
}

// askAll puts a question to every node, and returns the answers by name.
func askAll[T any](ctx context.Context, nodes []Node, ask func(Node, context.Context) (T, error)) (map[string]T, error) {
	var mu sync.Mutex
	answers := map[string]T{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askingMax)
	for _, n := range nodes {
		group.Go(func() error {
			answer, err := ask(n, ctx)
			if err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			answers[n.Name] = answer
			return nil
		})
	}
	return answers, group.Wait()
}
