package child

import (
	"bytes"
	"log/slog"
)

// keptOutputBytes holds a compiler's complaint, or a stack.
const keptOutputBytes = 2 << 10

// output takes what a child prints to its host's log.
type output struct {
	log *slog.Logger
	// first may be read once the child is dead.
	first []byte
}

func (o *output) Write(text []byte) (int, error) {
	o.first = append(o.first, text[:min(len(text), keptOutputBytes-len(o.first))]...)
	o.log.Info("the app printed", "text", string(bytes.TrimSpace(text)))
	return len(text), nil
}
