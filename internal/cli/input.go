package cli

import (
	"context"
	"io"
	"os"
)

// openInput opens a file, or takes standard input for "-". name is what an error should call it.
// Reading ends when ctx does, even if it is waiting for a terminal or a pipe.
func openInput(ctx context.Context, path string, stdin io.Reader) (_ io.ReadCloser, name string, err error) {
	from, name := io.NopCloser(stdin), "standard input"
	if path != "-" {
		if from, err = os.Open(path); err != nil {
			return nil, path, err
		}
		name = path
	}
	in, to := io.Pipe()
	stop := context.AfterFunc(ctx, func() { to.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		defer from.Close()
		_, err := io.Copy(to, struct{ io.Reader }{from}) // Without WriteTo, whose errors speak of writing.
		to.CloseWithError(err)
	}()
	return in, name, nil
}
