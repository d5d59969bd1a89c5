package edge

import (
	"errors"
	"slices"

	"github.com/tessel-freight/tessel/internal/folder"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/spool"
)

// recoverOrSalvage gives up the chain of a damaged spool, but none of its whole
// steps. The shard saves those that extend the journal, and rejects the rest.
func (l *ledger) recoverOrSalvage() error {
	damage := l.recover()
	if !errors.Is(damage, spool.ErrDamaged) && !errors.Is(damage, folder.ErrDamaged) {
		return damage
	}
	l.Log.Error("this tractor's disk is damaged; it keeps the files aside, uploads what is whole, and then takes its subject up from the site",
		"damage", damage)
	if err := l.salvage(); err != nil {
		return errors.Join(damage, err)
	}
	l.durable, l.flusher = durable{}, flusher{}
	return l.recover()
}

// salvage is safe to repeat after a crash at any point, since a step is safe to upload twice.
func (l *ledger) salvage() error {
	kept, err := spool.Salvage(l.Env.FS, l.DataDir, uploadable)
	if err != nil {
		return err
	}
	err = l.data.Save(checkpointFile, &pb.Checkpoint{Format: checkpointFormat, Offset: kept.End, Progress: &pb.Progress{Offset: kept.Start}})
	// Newest first, or what a crash leaves would be uploaded ahead of the steps that it follows, and rejected.
	for _, name := range slices.Backward(kept.Replaced) {
		if err == nil {
			err = l.data.SetAside(name)
		}
	}
	return err
}

// uploadable keeps what the shard needs of a frame. A loss before it ends the earlier stretch of chain.
func uploadable(data []byte, afterGap bool) (frames [][]byte) {
	var spooled pb.Spooled
	unreadable := spooled.UnmarshalVTUnsafe(data) != nil
	if afterGap || unreadable || slices.ContainsFunc(spooled.Records, func(r *pb.SpoolRecord) bool { return r.GetBase() != nil }) {
		frames = append(frames, pb.Encode(&pb.Spooled{Records: []*pb.SpoolRecord{{Record: &pb.SpoolRecord_Loss{Loss: new(pb.Loss)}}}}))
	}
	spooled.Records = slices.DeleteFunc(spooled.Records, func(r *pb.SpoolRecord) bool {
		return r.GetStep() == nil && r.GetReport() == nil && r.GetLoss() == nil
	})
	if unreadable || len(spooled.Records) == 0 {
		return frames
	}
	return append(frames, pb.Encode(&spooled))
}
