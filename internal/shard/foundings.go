package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A site that is founded anew under its name uses its positions, eras and leaps again. So between sites, the high half of
// a count of leaps is the sender's SiteMap.founding. A receiver has a mark for each count, whatever its release.

const foundingShift = 32

func foundingOf(parcel *pb.Parcel) uint32 { return uint32(parcel.Leaps >> foundingShift) }

func ofFounding(marks []*pb.Parcel, founding uint32) []*pb.Parcel {
	return slices.DeleteFunc(marks, func(mark *pb.Parcel) bool { return foundingOf(mark) != founding })
}

// NameFounding returns a delivery as another site is given it.
func NameFounding(front *pb.Parcels, founding uint32) *pb.Parcels {
	front = front.CloneVT()
	for _, parcel := range slices.Concat(front.Parcels, front.FromCuts) {
		parcel.Leaps |= uint64(founding) << foundingShift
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
