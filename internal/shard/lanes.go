package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard/rowcache"
)

// laneNameAt is where a lane's name starts in its key.
const laneNameAt = 1 + numberBytes + 1 + numberBytes

// lane is what most requests need of their lane's row.
type lane struct{ sequence, generation uint64 }

// laneRequest is the rest of that row.
type laneRequest struct {
	subject          rowcache.TextSpan
	digest, position uint64
	contested        bool
}

// lanes makes every write of a lane's row.
type lanes struct {
	rowcache.Deferring[lane, laneRequest]
	row pb.RequestRow
	// present is the lane of the last step in this batch, which spares that step more hashes.
	present laneName
}

type laneName struct {
	name  string
	print hashmap.Print
}

func (ls *lanes) printOf(name string) hashmap.Print {
	if name == ls.present.name && name != "" {
		return ls.present.print
	}
	return hashmap.OfString(name)
}

func newLanes(out *rowWriter) *lanes {
	ls := new(lanes)
	ls.Write = func(name string, l *lane, r *laneRequest) {
		ls.row = pb.RequestRow{Subject: ls.LendText(r.subject), Sequence: l.sequence, Digest: r.digest, Position: r.position, Contested: r.contested}
		out.write(requestTable.key().request(l.generation, "", 0, name), &ls.row)
	}
	return ls
}

func (ls *lanes) unwritten() bool { return ls.Unwritten() }

func (ls *lanes) writeBack(scope Scope) { ls.WriteNamed(scope.All, scope.Lane) }

// laneRow is recall for a lane.
func (v *view) laneRow(name string) (*pb.RequestRow, uint64) {
	if v.lanes != nil {
		if l, r := v.lanes.Changed(hashmap.OfString(name)); l != nil {
			return &pb.RequestRow{Subject: strings.Clone(v.lanes.LendText(r.subject)), Sequence: l.sequence, Digest: r.digest, Position: r.position, Contested: r.contested}, l.generation
		}
	}
	return v.recall("", 0, name)
}

// newest returns the sequence of a lane's newest request, or 0 if there is none.
func (v *view) newest(name string) uint64 {
	if v.lanes == nil {
		row, _ := v.laneRow(name)
		return row.GetSequence()
	}
	key := v.lanes.printOf(name)
	switch cached := v.lanes.Get(key); {
	case cached == nil:
		row, generation := v.laneRow(name)
		v.lanes.Set(key, lane{row.GetSequence(), generation})
		return row.GetSequence()
	case cached.generation+1 < generation(v.clock):
		return 0
	default:
		return cached.sequence
	}
}

// setLane files a lane's newest request under the present generation. It does not keep the row, whose subject has a hash.
func (rq *requestStore) setLane(name string, of subject.Hash, row *pb.RequestRow) {
	key, now := rq.lanes.printOf(name), generation(rq.clock)
	request, _ := rq.lanes.Change(key, name, &lane{row.Sequence, now})
	*request = laneRequest{rq.lanes.KeepText(row.Subject), row.Digest, row.Position, row.Contested}
	if !rq.defers() {
		rq.lanes.WriteOne(key)
		return
	}
	contested := uint64(0)
	if row.Contested {
		contested = 1
	}
	rq.noteHashed(requestTable, of, subject.HashOf(name), now, row.Sequence, row.Digest, row.Position, contested)
}
