package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// slowSite answers only when it is told to.
type slowSite struct {
	Site
	got     []*pb.Upload
	answers []func(*pb.Result)
}

func (s *slowSite) Submit(_ uint32, c *pb.Command, done func(*pb.Result)) {
	s.got, s.answers = append(s.got, c.GetUpload().CloneVT()), append(s.answers, done)
}

func linkToSlowSite(t *testing.T) (*slowSite, func(*pb.Upload)) {
	site := new(slowSite)
	l := &link{Relay: &Relay{Config: Config{Site: site, Clock: fault.NewFakeClock()}, budget: newBudget()}}
	return site, func(u *pb.Upload) {
		require.NoError(t, l.command(&pb.Command{Command: &pb.Command_Upload{Upload: u}}, caller{}, func(*pb.Down) {}))
	}
}

// stepAt is an upload of one step of a chain.
func stepAt(position uint64, anchored bool) *pb.Upload {
	entry := func(at uint64) []byte { return pb.Encode(&tesselv1.Entry{Position: at}) }
	var previous chain.Hash
	for at := uint64(1); at < position; at++ {
		previous = chain.Next(previous, entry(at))
	}
	return &pb.Upload{PreviousHash: previous[:], Entries: [][]byte{entry(position)}, Anchored: anchored}
}

func TestAnUploadStaysAnchoredOnlyIfTheStepsBeforeItWereTaken(t *testing.T) {
	site, upload := linkToSlowSite(t)
	for position := range uint64(3) {
		upload(stepAt(position+1, true))
	}
	require.Len(t, site.got, 1)
	site.answers[0](&pb.Result{Verdict: pb.Verdict_FENCED, Listed: true})
	require.Len(t, site.got, 2)
	require.True(t, site.got[1].Anchored)

	site.answers[1](&pb.Result{Verdict: pb.Verdict_REFUSED})
	require.False(t, site.got[2].Anchored)
	site.answers[2](&pb.Result{Verdict: pb.Verdict_FENCED})
	upload(stepAt(4, true))
	require.False(t, site.got[3].Anchored)
}

func TestSoundStepsRepeatsAndStepsAfterAGapDoNotWait(t *testing.T) {
	site, upload := linkToSlowSite(t)
	for i, u := range []*pb.Upload{stepAt(1, true), stepAt(2, false), stepAt(1, true), stepAt(3, true)} {
		anchored := u.Anchored
		upload(u)
		require.Len(t, site.got, i+1)
		require.Equal(t, anchored, site.got[i].Anchored)
	}
}

// A change of leader can let one command overtake another.
func TestAKeptReportWaitsForTheStepsBeforeIt(t *testing.T) {
	site, upload := linkToSlowSite(t)
	upload(stepAt(1, true))
	upload(&pb.Upload{Reports: []*tesselv1.Report{{Commitment: "opened by that step"}}})
	require.Len(t, site.got, 1)
	site.answers[0](pb.Accepted)
	require.Len(t, site.got, 2)
}
