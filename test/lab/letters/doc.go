// Package letters times dead letters on real processes, and passes them between two releases. See journal/letter-cursors.md.
//
//	go test ./test/lab/letters -run XXX -bench . -benchtime 1x -binary $PWD/bin/drover
//	go test ./test/lab/letters -binary $PWD/bin/drover -previous OLD_BINARY
package letters
