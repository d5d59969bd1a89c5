package cli

import (
	"io"
	"os"
)

// openInput opens a file, or takes standard input for "-". name is what an error should call it.
func openInput(path string, stdin io.Reader) (_ io.ReadCloser, name string, err error) {
	if path == "-" {
		return io.NopCloser(stdin), "standard input", nil
	}
	file, err := os.Open(path)
	return file, path, err
}
