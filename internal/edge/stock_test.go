package edge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestASparedFailureDoesNotHideThatItsLanesEarlierRequestRan(t *testing.T) {
	l := new(ledger)
	first, second := &tesselv1.RequestID{Name: "gate", Sequence: 1}, &tesselv1.RequestID{Name: "gate", Sequence: 2}
	l.requests.add(&pb.Remembered{Id: first, Receipt: &tesselv1.Receipt{Position: 8}}, 0)
	l.requests.add(&pb.Remembered{Id: second, Receipt: &tesselv1.Receipt{Position: 9}}, 0)
	l.head, l.saved = 9, 9
	l.requests.withdraw(second, 9)

	page := []*tesselv1.InboxItem{{Sequence: 1, Item: &tesselv1.InboxItem_Request{Request: &tesselv1.QueuedRequest{Id: first}}}}
	require.Zero(t, l.vet(page, 7), "the page was read before the first request was uploaded, so it lacks the shard's mark")
	require.Equal(t, 1, l.vet(page, 9))
}
