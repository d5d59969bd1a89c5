package decide

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestASlowSubjectsTailIsShorter(t *testing.T) {
	for every, want := range map[time.Duration]int{time.Millisecond: snapshotEntries, time.Second: 61, time.Hour: slowEntries} {
		var grown Tail
		for at := time.Unix(0, 0); !grown.Due(); at = at.Add(every) {
			grown.Add(&tesselv1.Entry{Time: timestamppb.New(at)}, 200)
		}
		require.Equal(t, want, grown.Entries, "an entry every %v", every)
	}
}
