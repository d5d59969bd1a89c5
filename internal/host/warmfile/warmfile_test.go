package warmfile

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAFileKeepsEachSubjectsNewestRecordAndStaysSmall(t *testing.T) {
	disk := vfs.NewMem()
	f := New(disk, "d", 1, nil)
	for round := range 500 {
		f.Add(0, Append(Append(nil, "busy", fmt.Appendf(nil, "%1000d", round)), fmt.Sprint(round), []byte("once")))
		require.Less(t, len(f.content(0)), 2*leastGrowth)
	}
	newest := New(disk, "d", 1, nil).Read(0)
	require.Len(t, newest, 501)
	require.Equal(t, Record{[]byte("busy"), fmt.Appendf(nil, "%1000d", 499)}, newest[1])
}

func TestDamageToAnyByteLosesOnlyItsBlockAndThoseAfter(t *testing.T) {
	second := Append(nil, "a", []byte("2"))
	for at := range headerBytes + len(second) {
		disk := vfs.NewMem()
		f := New(disk, "d", 1, nil)
		f.Add(0, Append(nil, "a", []byte("1")))
		at += len(f.content(0))
		f.Add(0, second)
		file, err := disk.OpenReadWrite("d/0", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{f.content(0)[at] ^ 0x81}, int64(at))
		require.NoError(t, err)

		f = New(disk, "d", 1, nil)
		require.Equal(t, []Record{{[]byte("a"), []byte("1")}}, f.Read(0))
		f.Add(0, Append(nil, "b", nil))
		require.Len(t, f.Read(0), 2)
	}
}
