package shard

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// An older tractor may go on after its site's upgrade is finished. It would
// ignore the fields that it lacks, and act wrongly. These find the work that it must not be given.
var (
	newerCommitment = schema.Each(schema.ForHost, new(tesselv1.Commitment))
	newerTimer      = schema.Each(schema.ForHost, new(tesselv1.SetTimer))
	newerItem       = schema.Each(schema.ForHost, new(tesselv1.InboxItem))
)

// provesUnstarted stands for an early release. That has no new field of its own, but an older tractor's rules could not record its denial.
var provesUnstarted = new(tesselv1.KeyVerdict).ProtoReflect().Descriptor().Fields().ByName("unstarted").FullName()

var isBeginning = new(tesselv1.Snapshot).ProtoReflect().Descriptor().Fields().ByName("beginning").FullName()

var newerEntry = schema.Each(schema.ForLog, new(tesselv1.Entry))

func (v *view) newerThan(h *head, tractor uint32) (newer protoreflect.FullName) {
	if tractor < version.Expires && h.ExpiredThrough > 0 {
		return isBeginning
	}
	none := func(found protoreflect.FullName) bool {
		newer = cmp.Or(newer, found)
		return newer == ""
	}
	v.commitments.unsettled(h, func(row *commitment.Record) bool {
		if tractor < commitment.ReleasesEarly && commitment.ReleasedEarly(row.Commitment) {
			return none(provesUnstarted)
		}
		return none(newerCommitment.Of(tractor).Newer(pb.Encode(row.Commitment)))
	})
	v.timers(h, func(set *tesselv1.SetTimer) bool { return none(newerTimer.Of(tractor).Newer(pb.Encode(set))) })
	return newer
}

// itemScreenFor is nil for a tractor that can read every inbox item. What it stops waits for the subject's next holder.
func itemScreenFor(tractor *tesselv1.Host) *schema.Screen { return newerItem.Of(tractor.Version) }

// withholding takes an inbox's rows from its first, and says which a screen stops. A message waits behind its sender's question or answer, to keep their order.
func withholding(screen *schema.Screen) func(row []byte) bool {
	var senders map[string]bool
	return func(row []byte) bool {
		newer := screen.Newer(row) != ""
		if !newer && senders == nil {
			return false
		}
		message := decode[tesselv1.InboxItem](row).GetMessage()
		if IsExchanged(message) {
			if senders == nil {
				senders = map[string]bool{}
			}
			senders[message.From] = true
		}
		return newer || senders[message.GetFrom()]
	}
}

// requeueScreened puts the items that an older tractor was not given at the inbox's end, since it never reads behind those that it has had.
// No step can have taken one: they are screened until the step that begins a newer run is saved.
func (ib *inboxStore) requeueScreened(h *head, before, now *tesselv1.Host) {
	if !before.IsTractor() || itemScreenFor(before) == nil || now.Version <= max(before.Version, schema.FirstScreened) {
		return
	}
	var screened []*tesselv1.InboxItem
	withheld := withholding(itemScreenFor(before))
	ib.inboxRows(h, h.InboxFloor, func(_, value []byte) bool {
		if withheld(value) {
			screened = append(screened, decode[tesselv1.InboxItem](value))
		}
		return true
	})
	for _, item := range screened {
		ib.dequeue(h, item)
		ib.enqueue(h, item)
	}
}

// ListOnly returns a tractor's upload that has newer fields in a form that a format takes, or else the command as it is.
// A site that is restored to before its finish gets such steps. They must be rejected and listed, and cannot be saved.
func ListOnly(command []byte, format uint32) []byte {
	c, newer := new(pb.Command), newerCommand.Of(format).Newer(command)
	if newer == "" || c.UnmarshalVT(command) != nil || c.GetUpload() == nil {
		return command
	}
	u := c.GetUpload()
	schema.Strip(u, format)
	u.Forbidden = cmp.Or(u.Forbidden, refusal.AwaitsFinish(string(newer), schema.Since(newer)))
	for i, raw := range u.Entries {
		if entry := new(tesselv1.Entry); newerEntry.Of(format).Newer(raw) != "" && entry.UnmarshalVT(raw) == nil {
			schema.Strip(entry, format)
			entry.Commitments = slices.DeleteFunc(entry.Commitments, func(change *tesselv1.CommitmentChange) bool { return change.Change == nil })
			u.Entries[i] = pb.Encode(entry)
		}
	}
	return pb.Encode(c)
}
