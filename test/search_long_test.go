//go:build long && linux

package test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"
)

// searchFiles looks for texts in every file under a folder, as it is and decompressed. For each text it gives a line "PATH as FORM" for each find.
func searchFiles(t *testing.T, dir string, texts ...string) map[string]string {
	finds := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		var file []byte
		if err == nil && entry.Type().IsRegular() {
			file, err = os.ReadFile(filepath.Join(dir, path))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A running process may have deleted it.
			return err
		}
		for form, data := range map[string][]byte{"raw": file, "minlz": segmentBlocks(file), "zstd": zstdFrames(t, backupPayload(file)), "table": tableRows(t, file)} {
			for _, text := range texts {
				if slices.ContainsFunc(spellings(text), func(s string) bool { return bytes.Contains(data, []byte(s)) }) {
					finds[text] += path + " as " + form + "\n"
				}
			}
		}
		return nil
	}))
	return finds
}

// spellings gives a text as it is, in hexadecimal, and in base64 from each of the three places at which a group can begin.
func spellings(text string) []string {
	all := []string{text, hex.EncodeToString([]byte(text))}
	for skip := range 3 {
		rest := []byte(text[skip:])
		all = append(all, base64.StdEncoding.EncodeToString(rest[:len(rest)/3*3]))
	}
	return all
}

// segmentBlocks finds the end of each block by the checksum that follows it.
func segmentBlocks(file []byte) (blocks []byte) {
	const mostBlock = 2 << 20
	table := crc32.MakeTable(crc32.Castagnoli)
	for end, sum := 1, uint32(0); end+4 <= min(len(file), mostBlock); end++ {
		if sum = crc32.Update(sum, table, file[end-1:end]); sum != binary.BigEndian.Uint32(file[end:]) {
			continue
		}
		if block, err := minlz.Decode(nil, file[:end]); err == nil {
			blocks, file, end, sum = append(blocks, block...), file[end+4:], 0, 0
		}
	}
	return blocks
}

// backupPayload joins the frames of a backup, or of a part of a continuous one.
func backupPayload(file []byte) (payload []byte) {
	const formatBytes, lengthBytes, checksumBytes = 4, 4, 8
	if rest, ok := bytes.CutPrefix(file, []byte("tessel backup\n")); ok {
		file = rest[min(len(rest), formatBytes):]
	}
	for len(file) >= lengthBytes {
		end := lengthBytes + int(binary.BigEndian.Uint32(file))
		if end+checksumBytes > len(file) {
			break
		}
		payload, file = append(payload, file[lengthBytes:end]...), file[end+checksumBytes:]
	}
	return payload
}

func zstdFrames(t *testing.T, data []byte) (frames []byte) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(1<<28))
	require.NoError(t, err)
	defer decoder.Close()
	for {
		start := bytes.Index(data, []byte{0x28, 0xb5, 0x2f, 0xfd})
		if start < 0 {
			return frames
		}
		frame, _ := decoder.DecodeAll(data[start:], nil) // It fails at whatever follows the frame.
		frames, data = append(frames, frame...), data[start+1:]
	}
}

// tableRows gives the keys and values of one of Pebble's tables.
func tableRows(t *testing.T, file []byte) (rows []byte) {
	table, err := sstable.NewMemReader(file, sstable.ReaderOptions{})
	if err != nil {
		return nil
	}
	defer table.Close()
	cursor, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	require.NoError(t, err)
	for row := cursor.First(); row != nil; row = cursor.Next() {
		value, _, err := row.Value(nil)
		require.NoError(t, err)
		rows = append(append(rows, row.K.UserKey...), value...)
	}
	require.NoError(t, cursor.Close())
	return rows
}
