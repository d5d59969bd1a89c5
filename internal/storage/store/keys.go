package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// GenerationRows is how many rows about keys are sealed at a time. They take about a tenth as much as a segment's entries.
func (s *Store) GenerationRows() uint64 { return uint64(max(s.SegmentBytes()>>10, 1)) }

// KeyGenerations is how far the shard has come in sealing its keys.
func (s *Shard) KeyGenerations() shard.KeyGenerations { return s.state.Load().generations }

// KeyRecheck is shard.KeyRecheck.
func (s *Shard) KeyRecheck() (*pb.KeyRecheck, error) { return read(s, shard.KeyRecheck) }

// HasUncutKeys is shard.HasUncutKeys, of the rows that are written back.
func (s *Shard) HasUncutKeys() (has bool, _ error) {
	now, d, err := s.pin()
	if err != nil {
		return false, err
	}
	has, err = shard.HasUncutKeys(now.over(d))
	return has, s.unpin(now, d, err)
}

// CutKeys is the files of a generation that awaits its seal.
type CutKeys struct {
	CutID         uint64
	Rows, Digests []segment.Info
}

// ErrNoCut says that no generation awaits its seal.
var ErrNoCut = errors.New("store: no keys are cut")

// A file is made in memory, and a generation grows for as long as the one before is not sealed. So a file ends
// at either of these, which a usual generation stays under. They are part of the format, since replicas must make the same files.
const mostRowsInFile, mostRowBytesInFile = 40 << 10, 8 << 20

func fillsAFile(rows, bytes int) bool { return rows == mostRowsInFile || bytes >= mostRowBytesInFile }

// BuildKeys makes those files one after another in a buffer, and lends each to keep. After each segment.PauseBytes it calls pause. An error of either ends it.
func (s *Shard) BuildKeys(buffer *[]byte, pause func(bytes int) error, keep func(segment.File) error) (cut CutKeys, stopped error) {
	now, d, err := s.pin()
	if err != nil {
		return cut, err
	}
	g := now.generations
	if !g.AwaitsSeal() {
		return cut, cmp.Or(s.unpin(now, d, nil), ErrNoCut)
	}
	cut, stopped, err = s.buildKeys(now.overWhole(d), now.keysSealed(), buffer, pause, keep)
	cut.CutID = g.CutID
	return cut, cmp.Or(s.unpin(now, d, err), stopped)
}

// keyMark counts sealed generations, and their files of rows.
type keyMark struct{ generations, files uint64 }

func (s *state) keysSealed() keyMark {
	return keyMark{s.generations.Sealed, s.history.Through(shard.KeysLevel)}
}

// buildKeys makes the files of the generation that follows a mark. Only failed blames the tables.
func (s *Shard) buildKeys(tables shard.Reader, after keyMark, buffer *[]byte, pause func(bytes int) error, keep func(segment.File) error) (cut CutKeys, stopped, failed error) {
	var w *segment.KeysWriter
	var rowsInFile, bytesInFile, unpaused int
	begin := func() {
		number := after.files + uint64(len(cut.Rows)) + 1
		w, rowsInFile, bytesInFile = segment.NewKeysWriter(s.id, number, min(s.store.GenerationRows()*5/4, mostRowsInFile), *buffer), 0, 0
	}
	finish := func() error {
		rows, digests := w.Finish()
		*buffer, cut.Rows, cut.Digests = rows.Data, append(cut.Rows, rows.Info), append(cut.Digests, digests.Info)
		return errors.Join(keep(rows), keep(digests))
	}
	begin()
	failed = shard.ScanCut(tables, after.generations+1, func(key, value []byte) bool {
		if fillsAFile(rowsInFile, bytesInFile) {
			if stopped = finish(); stopped != nil {
				return false
			}
			begin()
		}
		w.Add(key, value)
		size := len(key) + len(value)
		if rowsInFile, bytesInFile, unpaused = rowsInFile+1, bytesInFile+size, unpaused+size; unpaused >= segment.PauseBytes {
			unpaused, stopped = 0, pause(unpaused)
		}
		return stopped == nil
	})
	if cmp.Or(failed, stopped) == nil {
		stopped = finish()
	}
	return cut, stopped, failed
}

// Seal is the step that names the files.
func (c CutKeys) Seal() *pb.KeyStep {
	seal := &pb.KeySeal{CutId: c.CutID}
	for i, rows := range c.Rows {
		seal.Rows, seal.Digests = append(seal.Rows, Seal(rows)), append(seal.Digests, Seal(c.Digests[i]))
	}
	return &pb.KeyStep{Step: &pb.KeyStep_Seal{Seal: seal}}
}

// MergeDigests is as in segment.Reader.
func (s *Store) MergeDigests(next segment.Info, from []segment.Info, pause func(bytes int) error) (segment.File, error) {
	return s.sealed.MergeDigests(Near, next, from, pause)
}

// RemakeDigests is as in segment.Reader.
func (s *Shard) RemakeDigests(ctx context.Context, lost segment.Info, pause func(bytes int) error) (segment.File, error) {
	return s.store.sealed.RemakeDigests(ctx, s.History(), lost, pause)
}

// LoadKeyFilters gives the sealed keys' filters the memory that those of the sorted runs leave.
func (s *Shard) LoadKeyFilters() {
	now := s.state.Load()
	now.keys.LoadFilters(Near, s.store.Segments(), s.store.filterRoom()-now.runs.FilterBytes())
}

// ExpectDigests is segment.Keys.Expect, for files that this replica has made.
func (s *Shard) ExpectDigests(files ...segment.Info) {
	now := s.state.Load()
	for _, info := range files {
		now.keys.Expect(Near, s.store.Segments(), info, s.store.filterRoom()-now.runs.FilterBytes())
	}
}

// FindInMemory returns the finding for a command of claims. It returns nil if that needs none, or one from the disk.
func (s *Shard) FindInMemory(command []byte) *pb.Finding {
	now := s.state.Load()
	if now.generations.Sealed == 0 {
		return nil
	}
	except, unread := s.store.sealed.Keys(Near, now.keys).Find(command, segment.FiltersOnly)
	if unread {
		return nil
	}
	return &pb.Finding{CutId: now.generations.SealedID, Except: except}
}

// FindOnDisk also reads this server's digests. It does not speak for a claim that needs any others.
func (s *Shard) FindOnDisk(command []byte) *pb.Finding {
	now := s.state.Load()
	except, _ := s.store.sealed.Keys(Near, now.keys).Find(command, segment.ProveAbsent)
	return &pb.Finding{CutId: now.generations.SealedID, Except: except}
}
