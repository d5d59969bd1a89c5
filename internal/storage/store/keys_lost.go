package store

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// Loss is as in shard.Memo.
func (s *Shard) Loss() *pb.LossRow { return s.state.Load().memo.Loss() }

// LostKeyFiles lists the files of keys that have no copy left, and are not written off. Of the rows in the archive it knows only those that a claim has lately needed.
func (s *Shard) LostKeyFiles(ctx context.Context) (lost []segment.Info) {
	now := s.state.Load()
	for i, file := range now.history.All() {
		if !file.OfKeys() || now.history.Replaced(file) || now.keys.WrittenOff(file) || s.store.Segments().Has(file) {
			continue
		}
		patience := ctx
		if uint64(i) < now.archived && !file.IsDigests() {
			patience = Near
		}
		if s.store.sealed.IsLost(patience, file) {
			lost = append(lost, file)
		}
	}
	return lost
}

// withoutWrittenOff follows a change of the shard's record of its loss.
func withoutWrittenOff(keys segment.Keys, loss *pb.LossRow) segment.Keys {
	var files []segment.Info
	for _, lost := range loss.GetWrittenOff() {
		if file, ok := segment.ParseName(lost.GetKeysFile()); ok {
			files = append(files, file)
		}
	}
	return keys.Without(files)
}
