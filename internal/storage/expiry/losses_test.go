package expiry_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// forget has a shard go back to how it was before some work, by abandoning the two replicas that saw it.
func (s *site) forget(shard uint32, work func()) {
	time.Sleep(time.Minute) // The replicas settle.
	replicas, all := s.AwaitHealth().Shards[shard].Replicas, s.Servers()
	s.Kill(replicas[0])
	work()
	s.Kill(s.Servers()...)
	for _, name := range replicas[1:] {
		s.Disks[name] = vfs.NewCrashableMem()
	}
	s.Start(all...)
	s.await("the site goes on", func() bool {
		_, err := s.client.Admin().AbandonServers(s.T.Context(), &tesselv1.AbandonRequest{Yes: true, OldDisks: true})
		return err == nil
	})
	s.AwaitHealth()
}

func shardOf(name string) uint32 { return subject.Shard(name, nodetest.Shards) }

// survivorOf returns a subject whose shard has a replica on the server that is no replica of another shard.
func (s *site) survivorOf(shard uint32) string {
	time.Sleep(time.Minute)
	shards := s.AwaitHealth().Shards
	for i := 0; ; i++ {
		if name := named(i); slices.ContainsFunc(shards[shardOf(name)].Replicas, func(server string) bool { return !slices.Contains(shards[shard].Replicas, server) }) {
			return name
		}
	}
}

func onFour(t *testing.T, test func(*testing.T, *site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 4).found()
		s.confirm(period)
		test(t, s)
	})
}

func TestTheKeyOfAnExpiredCommitmentStaysUsedThoughItsShardHasForgottenIt(t *testing.T) {
	onFour(t, func(t *testing.T, s *site) {
		holder := s.survivorOf(shardOf("box"))
		s.forget(shardOf("box"), func() {
			s.send(holder, order{Job: "done", Key: "box"})
			s.await("it expires", func() bool { return s.started("done") == 1 && s.begins(holder).GetAfter() == s.head(holder).Position })
		})
		s.CloseLoss()
		time.Sleep(5 * time.Second)
		again := s.send(holder, order{Job: "again", Key: "box"})
		s.await("the repeat is settled", func() bool {
			c, err := s.client.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: holder, Id: again.Commitments[0]})
			return err == nil && c.State.Settled()
		})
		require.Zero(t, s.started("again"))
	})
}

func TestLostMessagesWhoseEntriesHaveExpiredAreShownAsAGap(t *testing.T) {
	onFour(t, func(t *testing.T, s *site) {
		receiver := named("receiver")
		sender := s.survivorOf(shardOf(receiver))
		s.forget(shardOf(receiver), func() {
			s.send(sender, order{Add: 1, To: receiver})
			s.await("it expires", func() bool { return s.begins(sender).GetAfter() == s.head(sender).Position })
		})
		s.await("the loss names it", func() bool { return strings.Contains(fmt.Sprint(s.Loss()), sender) })
		s.WriteOff()
		s.send(sender, order{Add: 2, To: receiver})
		s.await("later messages arrive", func() bool {
			state, _, err := s.Load(t.Context(), s.client, receiver)
			return err == nil && state == tally{1, 2}
		})
	})
}

func TestWhatAnAbandonmentLeftInTheArchiveGoesToo(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.archive, s.continuous = fault.NewArchive(1), true
		s.found().confirm(period)
		s.Kill("yard1")
		s.fill(4)
		time.Sleep(period / 2)
		lost := s.objects()
		require.NotEmpty(t, lost)
		s.Kill("yard2", "yard3")
		s.Disks["yard2"], s.Disks["yard3"] = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		s.Start("yard1", "yard2", "yard3")
		s.await("the site goes on", func() bool {
			_, err := s.client.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Yes: true, OldDisks: true})
			return err == nil
		})
		s.AwaitHealth()
		s.CloseLoss()
		clear(s.want)
		s.client = s.Client()
		s.fill(6)
		time.Sleep(period / 2)
		require.Subset(t, s.objects(), lost)
		s.awaitExpiry()
		s.await("the archive has none", func() bool { return len(s.objects()) == 0 })
		s.requireStates()
	})
}
