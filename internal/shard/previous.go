package shard

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// A tractor of the last release may go on after its site's upgrade is finished. It would
// ignore the fields that it lacks, and act wrongly. These find the work that it must not be given.
var (
	newerCommitment = schema.ForHost(new(tesselv1.Commitment), version.Previous)
	newerTimer      = schema.ForHost(new(tesselv1.SetTimer), version.Previous)
	newerItem       = schema.ForHost(new(tesselv1.InboxItem), version.Previous)
)

func (v *view) newerThanPrevious(h *head) (newer protoreflect.FullName) {
	none := func(found protoreflect.FullName) bool {
		newer = cmp.Or(newer, found)
		return newer == ""
	}
	v.commitments.unsettled(h, func(row *commitment.Record) bool { return none(newerCommitment.Newer(pb.Encode(row.Commitment))) })
	v.timers(h, func(set *tesselv1.SetTimer) bool { return none(newerTimer.Newer(pb.Encode(set))) })
	v.scanUnder(inboxTable.of(h.subject), func(_, item []byte) bool { return none(newerItem.Newer(item)) })
	return newer
}

// WithholdNewer ends an inbox before the first item that the last release would misread.
func WithholdNewer(inbox *pb.Inbox) {
	if i := slices.IndexFunc(inbox.GetItems(), func(item *tesselv1.InboxItem) bool { return newerItem.Newer(pb.Encode(item)) != "" }); i >= 0 {
		inbox.Items, inbox.More = inbox.Items[:i], false
	}
}
