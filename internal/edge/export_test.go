package edge

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
)

// HostFinds returns what the host would answer a retry with, if it looked the id up now.
func (t *Tractor) HostFinds(id string) *tesselv1.Receipt {
	answer, _ := t.ledger.answerHost(&pb.Query{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{RequestId: id}}}, nil)
	return answer.GetOutcome().GetReceipt()
}
