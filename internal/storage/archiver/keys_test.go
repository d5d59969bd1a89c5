package archiver_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// keysInRound fill a generation.
	keysInRound = 40
	usedKeys    = 7 * keysInRound

	fulfilled = tesselv1.CommitmentState_FULFILLED
	cancelled = tesselv1.CommitmentState_CANCELLED
)

// keyedSite keeps no history that it need not.
type keyedSite struct {
	*site
	archived bool
}

func onKeyedSite(t *testing.T, archived bool, test func(*testing.T, *keyedSite)) {
	t.Parallel()
	onKeyedSiteAlone(t, archived, test)
}

func onKeyedSiteAlone(t *testing.T, archived bool, test func(*testing.T, *keyedSite)) {
	synctest.Test(t, func(t *testing.T) {
		s := &keyedSite{newSite(t, 1), archived}
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			if adjust(cfg); !s.archived {
				cfg.Archive, cfg.LocalHistoryBytes = nil, 0
			}
			cfg.Kinds = []kind.Hosted{builtin.Log(map[string]builtin.Target{"counter": {Counts: true}}).Hosted()}
		}
		test(t, s)
	})
}

func (s *keyedSite) claim(key int) (*tesselv1.GetCommitmentRequest, error) {
	return s.claimFor(subject(key), key)
}

func (s *keyedSite) claimFor(id string, key int) (*tesselv1.GetCommitmentRequest, error) {
	request := nodetest.Append(id, "")
	request.Data = pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{{Target: "counter", Key: fmt.Sprint("key-", key)}}})
	receipt, err := s.client.Send(s.T.Context(), request)
	if err != nil {
		return nil, err
	}
	return &tesselv1.GetCommitmentRequest{Subject: request.Subject, Id: receipt.Commitments[0]}, nil
}

// await gives a commitment half a minute to be settled, and returns its state.
func (s *keyedSite) await(which *tesselv1.GetCommitmentRequest) (state tesselv1.CommitmentState) {
	for end := time.Now().Add(30 * time.Second); !state.Settled() && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		c, _ := s.client.API().GetCommitment(s.T.Context(), which)
		state = c.GetState()
	}
	return state
}

func (s *keyedSite) requireClaims(from, to int, want tesselv1.CommitmentState) {
	s.T.Helper()
	var callers sync.WaitGroup
	for key := from; key < to; key++ {
		callers.Go(func() {
			if which, err := s.claim(key); assert.NoError(s.T, err) {
				assert.Equal(s.T, want, s.await(which), "key %d", key)
			}
		})
	}
	callers.Wait()
	require.False(s.T, s.T.Failed())
}

func (s *keyedSite) useKeys() {
	s.client = s.Client()
	for key := 0; key < usedKeys; key += keysInRound {
		s.requireClaims(key, key+keysInRound, fulfilled)
		s.write(5)
		time.Sleep(2 * time.Second)
	}
}

func (s *keyedSite) files(server string, match func(segment.Info) bool) (found []segment.Info) {
	names, err := s.Disks[server].List("/data/segments")
	require.NoError(s.T, err)
	for _, name := range names {
		if info, ok := segment.ParseName(name); ok && match(info) {
			found = append(found, info)
		}
	}
	return found
}

func isRows(info segment.Info) bool { return info.Level == shard.KeysLevel }

// awaitFiles waits until each server has from least to most files of a sort.
func (s *keyedSite) awaitFiles(match func(segment.Info) bool, least, most int) {
	s.T.Helper()
	s.Await("the files of keys", func(*tesselv1.SiteStatus) bool {
		return !slices.ContainsFunc(s.Servers(), func(server string) bool {
			count := len(s.files(server, match))
			return count < least || count > most
		})
	})
}

func (s *keyedSite) underFirstKey() (*tesselv1.CommitmentPage, error) {
	ctx, cancel := context.WithTimeout(s.T.Context(), 10*time.Second)
	defer cancel()
	return s.Direct(s.Servers()[0]).ListCommitments(ctx, &tesselv1.ListCommitmentsRequest{Key: "key-0", States: []tesselv1.CommitmentState{fulfilled}})
}

func (s *keyedSite) requireKeysKept(unused int) {
	s.T.Helper()
	s.client = s.Client()
	s.requireClaims(0, usedKeys, cancelled)
	s.requireClaims(unused, unused+keysInRound, fulfilled)
	page, err := s.underFirstKey()
	require.NoError(s.T, err)
	require.Len(s.T, page.Commitments, 1)
}

func TestWhileTheArchiveIsAwayNewKeysGoOnAndOldOnesWait(t *testing.T) {
	onKeyedSite(t, true, func(t *testing.T, s *keyedSite) {
		s.Found()
		s.useKeys()
		s.awaitFiles(isRows, 0, 0)
		s.awaitFiles(segment.Info.IsDigests, 1, 4)
		s.archive.Set(fault.ArchiveFaults{Fail: 1})
		waiting, err := s.claim(0)
		require.NoError(t, err)
		s.awaitProblem("claims of keys wait")
		s.requireClaims(usedKeys, 2*usedKeys, fulfilled)
		_, err = s.underFirstKey()
		require.ErrorContains(t, err, "sealed keys cannot be read now")

		s.archive.Set(fault.ArchiveFaults{Delay: time.Second})
		require.Equal(t, cancelled, s.await(waiting))
		s.archive.Set(fault.ArchiveFaults{})
		s.AwaitHealth()
	})
}

func TestUsedKeysOutlastRebuildsAndRestores(t *testing.T) {
	longtest.Only(t)
	for _, archived := range []bool{false, true} {
		t.Run(fmt.Sprint("archived=", archived), func(t *testing.T) {
			onKeyedSite(t, archived, func(_ *testing.T, s *keyedSite) {
				s.Found()
				s.useKeys()
				s.awaitFiles(segment.Info.IsDigests, 1, 4)
				for _, server := range s.Servers() {
					s.Kill(server)
					delete(s.Disks, server)
					s.Start(server)
					s.AwaitHealth()
				}
				s.requireKeysKept(1000)
				s.Restore(s.Backup())
				s.CloseLoss()
				s.requireKeysKept(2000)
			})
		})
	}
}

func TestAnArchiveThatComesLateDoesWithoutReplacedDigests(t *testing.T) {
	longtest.Only(t)
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		s.Found()
		s.useKeys()
		s.awaitFiles(segment.Info.IsDigests, 1, 4)
		servers, adjust := s.Servers(), s.Adjust
		s.Kill(servers...)
		s.archived, s.Adjust = true, func(cfg *node.Config) {
			adjust(cfg)
			cfg.ContinuousBackup = true
		}
		s.Start(servers...)
		s.Await("a backup", func(status *tesselv1.SiteStatus) bool {
			return status.Archive.GetBackedUp() != nil && len(status.Problems) == 0
		})
		require.Zero(t, s.RestoreFrom(s.archive, "").MissingSegments)
		s.CloseLoss()
		s.requireKeysKept(1000)
	})
}

func TestClaimsWaitWhileEveryCopyOfSomeKeysIsGone(t *testing.T) {
	longtest.Only(t)
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		s.Found()
		s.useKeys()
		servers := s.Servers()
		s.Kill(servers...)
		rows := s.files("s2", isRows)
		for _, server := range servers {
			for _, info := range s.files(server, segment.Info.OfKeys) {
				require.NoError(t, s.Disks[server].Rename("/data/segments/"+info.Name(), "/"+info.Name()))
			}
		}
		s.Start(servers...)
		used, err := s.claim(0)
		require.NoError(t, err)
		unused, err := s.claim(usedKeys)
		require.NoError(t, err)
		require.Equal(t, tesselv1.CommitmentState_OPEN, s.await(used))
		s.awaitProblem("claims of keys wait")

		s.Kill("s2")
		for _, info := range rows { // The digests are made again from these.
			require.NoError(t, s.Disks["s2"].Rename("/"+info.Name(), "/data/segments/"+info.Name()))
		}
		s.Start("s2")
		s.AwaitHealth()
		require.Equal(t, cancelled, s.await(used))
		require.Equal(t, fulfilled, s.await(unused))
	})
}

func TestUsedKeysOutlastAnAbandonment(t *testing.T) {
	longtest.Only(t)
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		s.Found()
		s.useKeys()
		s.Kill("s1")
		for key := 1000; key < 1000+usedKeys; key += keysInRound { // The survivor uses these generations' numbers again.
			s.requireClaims(key, key+keysInRound, fulfilled)
			time.Sleep(time.Second)
		}
		require.Greater(t, len(s.files("s2", isRows)), len(s.files("s1", isRows))+1, "a majority goes on sealing")
		s.Kill("s2", "s3")
		s.Start("s1")
		time.Sleep(10 * time.Second)
		_, err := s.Client().Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"s2", "s3"}, Yes: true})
		require.NoError(t, err)
		s.CloseLoss()
		before := len(s.files("s1", isRows))
		for round := range 3 {
			s.requireKeysKept(2000 + 100*round)
			time.Sleep(2 * time.Second)
		}
		require.Greater(t, len(s.files("s1", isRows)), before+1, "the survivor goes on sealing")
	})
}

func TestKeysAreSealedOnlyOnceAnUpgradeIsFinished(t *testing.T) {
	longtest.Only(t)
	upgrade := nodetest.WriteFormat(t, 4)
	onKeyedSiteAlone(t, false, func(t *testing.T, s *keyedSite) {
		s.Unfinished().Found()
		s.useKeys()
		require.Empty(t, s.files("s1", segment.Info.OfKeys))
		servers := s.Servers()
		s.Kill(servers...)
		upgrade()
		s.Start(servers...)
		s.awaitFiles(isRows, 1, usedKeys)
		s.requireKeysKept(1000)
	})
}

func TestAClaimBehindOneThatGoesByItselfIsDelivered(t *testing.T) {
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		s.client = s.Unfinished().Found().Client()
		for key := range 20 {
			call, request := &tesselv1.Call{Target: "counter", Key: fmt.Sprint("key-", key)}, nodetest.Append(subject(key), "")
			request.Data = pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{call, call}})
			receipt, err := s.client.Send(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, cancelled, s.await(&tesselv1.GetCommitmentRequest{Subject: request.Subject, Id: receipt.Commitments[1]}))
		}
	})
}

func TestARebuiltServerIsGivenItsShardOnlyOnceItHasTheDigests(t *testing.T) {
	longtest.Only(t)
	onKeyedSite(t, true, func(t *testing.T, s *keyedSite) {
		s.Found()
		s.useKeys()
		s.awaitFiles(isRows, 0, 0)
		time.Sleep(30 * time.Second)
		s.awaitFiles(segment.Info.IsDigests, 1, 4)
		leader, adjust := s.AwaitHealth().Shards[0].Leader, s.Adjust
		s.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.CopyRate = 350
		}
		digests := s.files(leader, segment.Info.IsDigests)
		s.Kill(leader)
		delete(s.Disks, leader)
		s.Await("another leader", func(status *tesselv1.SiteStatus) bool { return slices.Contains(s.Servers(), status.Shards[0].Leader) })
		s.Start(leader)
		s.Await("the shard's return", func(status *tesselv1.SiteStatus) bool {
			return len(status.Shards) > 0 && status.Shards[0].Leader == leader
		})
		require.ElementsMatch(t, digests, s.files(leader, segment.Info.IsDigests))
	})
}

func TestACrowdOfArchivedKeysIsSoonDecided(t *testing.T) {
	longtest.Only(t)
	onKeyedSite(t, true, func(t *testing.T, s *keyedSite) {
		s.client = s.Found().Client()
		claimAll := func() time.Duration {
			for i := range 40 {
				var calls []*tesselv1.Call
				for j := range 25 { // Long keys fill many pages.
					calls = append(calls, &tesselv1.Call{Target: "counter", Key: fmt.Sprintf("%d-%d-%0100d", i, j, 0)})
				}
				request := nodetest.Append(subject(i), "")
				request.Data = pb.Encode(&tesselv1.Append{Commitments: calls})
				_, err := s.client.Send(t.Context(), request)
				require.NoError(t, err)
			}
			open := &tesselv1.ListCommitmentsRequest{States: []tesselv1.CommitmentState{tesselv1.CommitmentState_OPEN}, Limit: 1}
			began := time.Now()
			for ; time.Since(began) < time.Minute; time.Sleep(time.Second) {
				if page, err := s.client.API().ListCommitments(t.Context(), open); err == nil && page.SizeVT() == 0 {
					break
				}
			}
			return time.Since(began)
		}
		claimAll()
		s.useKeys()
		s.awaitFiles(isRows, 0, 0)
		s.archive.Set(fault.ArchiveFaults{Delay: 50 * time.Millisecond})
		require.Less(t, claimAll(), 15*time.Second)
	})
}

func TestASurvivorWithDamagedKeysNeverListsNone(t *testing.T) {
	longtest.Only(t)
	for name, damaged := range map[string]func(segment.Info) bool{"rows": isRows, "rows and digests": segment.Info.OfKeys} {
		t.Run(name, func(t *testing.T) {
			onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
				s.Found()
				s.useKeys()
				s.Kill(s.Servers()...)
				for _, info := range s.files("s1", damaged) {
					if info.Through%2 == 0 {
						file, err := s.Disks["s1"].OpenReadWrite("/data/segments/"+info.Name(), "")
						require.NoError(t, err)
						_, err = file.WriteAt([]byte("damage"), info.Bytes/2)
						require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
					}
				}
				s.Start("s1")
				time.Sleep(10 * time.Second)
				s.client = s.Client()
				_, err := s.client.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"s2", "s3"}, Yes: true})
				require.NoError(t, err)
				s.write(1)
				survivor, refused := s.Direct("s1"), 0
				for key := range usedKeys {
					page, err := survivor.ListCommitments(t.Context(), &tesselv1.ListCommitmentsRequest{Key: fmt.Sprint("key-", key)})
					if err == nil {
						require.Len(t, page.Commitments, 1, "key %d", key)
						continue
					}
					require.ErrorContains(t, err, "sealed keys cannot be read now")
					refused++
				}
				require.NotZero(t, refused)
			})
		})
	}
}
