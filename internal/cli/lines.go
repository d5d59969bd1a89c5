package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// lineWriter buffers whole lines, and never parts one between two writes, where a kill could fall.
type lineWriter struct{ *bufio.Writer }

func (w lineWriter) Write(line []byte) (int, error) {
	if len(line) > w.Available() {
		if err := w.Flush(); err != nil {
			return 0, err
		}
	}
	return w.Writer.Write(line)
}

// regularFile returns the output as a file and its size, or nil if it is something else, such as a pipe.
func regularFile(out io.Writer) (*os.File, int64) {
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, info.Size()
		}
	}
	return nil, 0
}

// isPipe holds for a socket too, which some programs give their children in place of one.
func isPipe(out io.Writer) bool {
	if wrapped, ok := out.(*interruptible); ok {
		out = wrapped.to
	}
	file, ok := out.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}

// mendLastLine readies a file for more lines. A kill, a full disk or a power cut can end even one write early.
// Only JSON that is cut short is taken off, since anything else may be whole, or somebody else's.
func mendLastLine(out io.Writer) error {
	file, size := regularFile(out)
	if size == 0 {
		return nil
	}
	whole, torn := int64(0), false
	if reader, err := os.Open(file.Name()); err == nil { // The output is open only for writing.
		defer reader.Close()
		if whole, err = endOfLastLine(reader, size); err == nil && whole == size {
			return nil
		}
		torn = err == nil && isTornObject(io.NewSectionReader(reader, whole, size-whole))
	}
	if !torn {
		_, err := fmt.Fprintln(file)
		return err
	}
	if err := file.Truncate(whole); err != nil {
		return err
	}
	_, err := file.Seek(whole, io.SeekStart)
	return err
}

func isTornObject(line io.Reader) bool {
	text := bufio.NewReader(line)
	first, _ := text.Peek(1)
	return string(first) == "{" && errors.Is(json.NewDecoder(text).Decode(new(json.RawMessage)), io.ErrUnexpectedEOF)
}

func endOfLastLine(file io.ReaderAt, end int64) (int64, error) {
	block := make([]byte, 64<<10)
	for end > 0 {
		start := max(0, end-int64(len(block)))
		n, err := file.ReadAt(block[:end-start], start)
		if i := bytes.LastIndexByte(block[:n], '\n'); i >= 0 || err != nil {
			return start + int64(i) + 1, err
		}
		end = start
	}
	return 0, nil
}
