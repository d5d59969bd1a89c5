// Package probation tries an input in a child process before its host runs it, so that a crash costs no server.
// It is a prototype: the child is the running program, which must call Serve before it does anything else.
package probation

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/exec"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

const childVariable = "PROBATION_CHILD"

// Case is an input with the state that it meets.
type Case struct {
	Version uint32
	State   []byte
	Command string
	Data    []byte
}

// Serve returns at once, unless this process is a child.
func Serve(k kind.Kind) {
	if os.Getenv(childVariable) == "" {
		return
	}
	for cases := gob.NewDecoder(os.Stdin); ; {
		var c Case
		if cases.Decode(&c) != nil {
			os.Exit(0)
		}
		if state, err := k.Restore(c.Version, c.State); err == nil {
			state.Decide(&kind.Input{Command: c.Command, Data: c.Data}, new(kind.Output))
		}
		_, _ = os.Stdout.Write([]byte{1})
	}
}

// Child tries one input at a time.
type Child struct {
	process  *exec.Cmd
	cases    *gob.Encoder
	verdicts io.Reader
}

// Start starts a child.
func Start() (*Child, error) {
	process := exec.Command(os.Args[0])
	process.Env = append(os.Environ(), childVariable+"=1")
	in, inErr := process.StdinPipe()
	out, outErr := process.StdoutPipe()
	return &Child{process, gob.NewEncoder(in), out}, errors.Join(inErr, outErr, process.Start())
}

// Survives reports whether the child outlived an input.
func (c *Child) Survives(state kind.State, command string, data []byte) bool {
	version, encoded, err := state.Snapshot()
	if err != nil || c.cases.Encode(Case{version, encoded, command, data}) != nil {
		return false
	}
	_, err = io.ReadFull(c.verdicts, make([]byte, 1))
	return err == nil
}

// Close ends the child.
func (c *Child) Close() {
	_ = c.process.Process.Kill()
	_ = c.process.Wait()
}
