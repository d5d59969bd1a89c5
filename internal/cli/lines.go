package cli

import (
	"bufio"
	"bytes"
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

// dropTornLine cuts a file back to its last whole line. A kill, a full disk or a power cut can end even one write early.
func dropTornLine(out io.Writer) error {
	file, size := regularFile(out)
	if size == 0 {
		return nil
	}
	reader, err := os.Open(file.Name()) // The output is open only for writing.
	whole := size
	if err == nil {
		defer reader.Close()
		whole, err = endOfLastLine(reader, size)
	}
	if err != nil { // An empty line is better than two that run together.
		_, err = fmt.Fprintln(file)
		return err
	}
	if whole == size {
		return nil
	}
	if err := file.Truncate(whole); err != nil {
		return err
	}
	_, err = file.Seek(whole, io.SeekStart)
	return err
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
