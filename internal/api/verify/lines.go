package verify

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tessel-freight/tessel/internal/core/limits"
)

// maxLineBytes is above what the JSON of the largest entry can take.
const maxLineBytes = 32 * limits.EntryBytes

var errLongLine = fmt.Errorf("a line is over the limit of %d bytes", maxLineBytes)

// lines reads text as editors and shells save it. A bufio.Scanner would search a long line again after each read.
type lines struct {
	from *bufio.Reader
	// number counts from 1 to the line that was read last.
	number int
	line   []byte
}

func newLines(file io.Reader) *lines {
	return &lines{from: bufio.NewReader(transform.NewReader(file, unicode.BOMOverride(encoding.Nop.NewDecoder())))}
}

// next returns a line that is not blank, which is good until the next, or io.EOF.
func (l *lines) next() ([]byte, error) {
	for {
		err := l.read()
		if text := bytes.TrimSpace(l.line); len(text) > 0 && (err == nil || errors.Is(err, io.EOF)) {
			return text, nil
		}
		if err != nil {
			return nil, err
		}
	}
}

func (l *lines) read() error {
	for l.number, l.line = l.number+1, l.line[:0]; len(l.line) <= maxLineBytes; {
		part, err := l.from.ReadSlice('\n')
		if l.line = append(l.line, part...); !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
	}
	return errLongLine
}
