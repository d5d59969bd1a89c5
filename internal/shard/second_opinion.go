package shard

import (
	"bytes"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// What a second replica reads to confirm a leader's answer.

// MayHold reports whether every other claim that a sealed generation shows with a key has given it up.
// It relies on nothing that a leader has logged of those generations.
func MayHold(tables Reader, claimant *pb.KeyHolder) (may bool, _ error) {
	err := guard(func() {
		v := newView(tables)
		if v.history.keys = v.keyGenerations(); v.history.keys.Sealed == 0 {
			may = true
			return
		}
		var rivals []*tesselv1.KeyVerdict
		row := rowKey{}.owner(claimant.Key)
		mustReadKeys(v.sealedKeys().ScanSealed(row, row.next(), func(_, value []byte) bool {
			owner := decode[tesselv1.KeyVerdict](value)
			if len(value) > 0 && (owner.HolderSubject != claimant.Subject || owner.HolderCommitment != claimant.Commitment) {
				rivals = append(rivals, owner)
			}
			return true
		}))
		for _, rival := range rivals {
			denial := rowKey{}.denied(claimant.Key, rival.HolderSubject, rival.HolderCommitment)
			if _, live := v.history.keys.live(&v.rowReader, nil, denial); !live && v.sealedRow(denial).Entry == nil {
				return
			}
		}
		may = true
	})
	return may, err
}

// Misses counts what a query asks for by name, and its answer says that the shard does not have.
func Misses(q *pb.Query, answer *pb.Answer) int {
	var missing bool
	switch answer := answer.GetAnswer().(type) {
	case *pb.Answer_Refusal:
		missing = answer.Refusal.GetCode() == string(refusal.NotFound)
	case *pb.Answer_Outcome:
		missing = answer.Outcome.GetReceipt() == nil && !answer.Outcome.GetSuperseded()
	case *pb.Answer_Journal:
		missing = answer.Journal.GetHead() == 0
	case *pb.Answer_Image:
		missing = answer.Image.GetPosition() == 0
	case *pb.Answer_Commitments:
		missing = q.GetCommitments().GetKey() != "" && len(answer.Commitments.GetCommitments()) == 0 && answer.Commitments.GetNextPageToken() == ""
	case *pb.Answer_UsedKeys:
		return len(q.GetUsedKeys().GetKeys()) - len(answer.UsedKeys.GetKeys())
	}
	if missing {
		return 1
	}
	return 0
}

// RowsFound lists the first rows that a query looks up and finds, for a slice.
func RowsFound(tables Reader, q *pb.Query) ([][]byte, error) {
	noted := &notingReader{Reader: tables}
	_, err := Query(noted, q)
	return noted.found, err
}

type notingReader struct {
	Reader
	found [][]byte
}

func (r *notingReader) Get(key []byte) ([]byte, bool, error) {
	value, found, err := r.Reader.Get(key)
	if found && !Scanned(key) && len(r.found) < sliceRows {
		r.found = append(r.found, bytes.Clone(key))
	}
	return value, found, err
}
