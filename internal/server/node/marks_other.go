//go:build !linux

package node

import "errors"

func checkMarkDir(string) error {
	return errors.New("only Linux can show that a directory is in memory")
}
