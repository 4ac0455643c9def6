package cli

import (
	"os"
	"os/exec"
	"testing"
)

func TestAProcessOutlivesTheReaderOfItsLog(t *testing.T) {
	const isChild = "TEST_LOGS_TO_NOBODY"
	if os.Getenv(isChild) != "" {
		log, _ := openLog(os.Stderr, "info", "text")
		log.Logger().Info("is anybody there?")
		if log.Flush(); log.Dropped().Lines != 1 {
			t.Error("the line was not counted")
		}
		return
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), isChild+"=1"), writer
	if out, err := child.Output(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
