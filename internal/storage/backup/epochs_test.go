package backup_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// abandonVoice has two replicas of the voice's shard save some work, and loses their disks.
func (y *yard) abandonVoice(work func()) {
	y.AwaitHealth()
	time.Sleep(time.Minute)
	replicas := y.AwaitHealth().Shards[subject.Shard(named("voice"), nodetest.Shards)].Replicas
	servers := y.Servers()
	y.Kill(replicas[0])
	work()
	y.Kill(y.Servers()...)
	for _, name := range replicas[1:] {
		y.Disks[name] = vfs.NewCrashableMem()
	}
	y.Start(servers...)
	y.abandonDisks()
}

func TestEpochsRiseAndStayBehindTheClockThroughAnyLosses(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inYardOfFour(t, func(y, _ *yard) {
				random, highest := rand.New(rand.NewPCG(seed, 0)), uint64(0)
				work := func() {
					for range 3 {
						epoch := y.send(named("voice"), order{Note: "note"}).Epoch
						require.Greater(y.T, epoch, highest)
						time.Sleep(10 * time.Millisecond)
						require.LessOrEqual(y.T, epoch, uint64(time.Now().UnixMilli()))
						_, err := y.client.Admin().TakeOverSubject(y.T.Context(), &tesselv1.TakeOverSubjectRequest{Subject: named("voice")})
						require.NoError(y.T, err)
						highest = epoch
					}
				}
				work()
				var files [][]byte
				for range 6 {
					files = append(files, y.Backup())
					[]func(){
						func() { y.Restore(files[random.IntN(len(files))]) }, y.emptyVoice, func() { y.abandonVoice(work) },
					}[random.IntN(3)]()
					y.AwaitHealth()
					work()
				}
			})
		})
	}
}
