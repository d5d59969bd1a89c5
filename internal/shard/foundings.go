package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A site that is founded anew under its name uses its positions, eras and leaps again. So between sites, the high half of
// a count of leaps is the sender's SiteMap.founding. A receiver has a mark for each count, whatever its release.

const foundingShift = 32

func foundingOf(outboxItem *pb.OutboxItem) uint32 { return uint32(outboxItem.Leaps >> foundingShift) }

func ofFounding(marks []*pb.OutboxItem, founding uint32) []*pb.OutboxItem {
	return slices.DeleteFunc(marks, func(mark *pb.OutboxItem) bool { return foundingOf(mark) != founding })
}

// NameFounding returns a delivery as another site is given it.
func NameFounding(front *pb.OutboxItems, founding uint32) *pb.OutboxItems {
	front = front.CloneVT()
	for _, outboxItem := range slices.Concat(front.OutboxItems, front.FromCuts) {
		outboxItem.Leaps |= uint64(founding) << foundingShift
	}
	for _, era := range front.FromEras {
		era.Leaps |= uint64(founding) << foundingShift
	}
	return front
}

// MarksOfFounding returns those of another site's marks that are of one founding, as its own rows have them.
func MarksOfFounding(marks *pb.Marks, founding uint32) *pb.Marks {
	marks = marks.CloneVT()
	forgetOtherRestores(marks, founding)
	marks.Last = ofFounding(marks.Last, founding)
	for _, last := range marks.Last {
		last.Leaps &= 1<<foundingShift - 1
	}
	return marks
}

// forgetOtherRestores keeps the restores of the founding that delivered last from shutting out another.
func forgetOtherRestores(marks *pb.Marks, founding uint32) {
	if n := len(marks.GetLast()); n > 0 && founding != 0 && foundingOf(marks.Last[n-1]) != founding {
		marks.FromFloor, marks.OldestEra = 0, 0
	}
}
