// Package model checks all that Drover adds to Raft, by visiting every state of small scenes.
//
// There are two models, and both call the product's pure packages for their decisions.
// Package evidence follows one node through its restarts, and shows that the verdict on its
// disk is never better than the truth. Package group assumes that, and shows that a group
// loses nothing, has one leader in a term, and can always recover, also while a shelf stands for it.
//
// Each rule has a counter-example here, which shows that the model can see what the rule
// prevents. docs/internals/raft.md, and rejoin.md and filling.md in docs/internals, explain the rules.
//
//	make model
//	go test ./test/model -v -all -run 'Group/reserves'
package model
