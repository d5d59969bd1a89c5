package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// inTrimmedSite runs a test on a site whose logs no longer hold all that its load has saved.
func inTrimmedSite(t *testing.T, test func(*testing.T, *nodetest.Site, *nodetest.Load)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.LogBudget = 16 << 10 }
		load := s.Found().StartLoad(18, 50*time.Millisecond)
		time.Sleep(time.Second)
		load.Verify()
		pad(t, s, "s/log/padding", 12)
		test(t, s, load)
	})
}

// pad appends events of 32 KiB, slowly enough for logs to be trimmed in between.
func pad(t *testing.T, s *nodetest.Site, subject string, count int) {
	c := s.Client()
	data := pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "pad", Data: bytes.Repeat([]byte("1"), 32<<10)}}})
	for range count {
		_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: subject, Command: "append.proto", Data: data})
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
	}
}

// filesUnder lists the files that are not empty, in order.
func filesUnder(t *testing.T, disk vfs.FS, dir string) (files []string) {
	names, err := disk.List(dir)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		info, err := disk.Stat(path.Join(dir, name))
		require.NoError(t, err)
		if info.IsDir() {
			files = append(files, filesUnder(t, disk, path.Join(dir, name))...)
		} else if info.Size() > 0 {
			files = append(files, path.Join(dir, name))
		}
	}
	return files
}

func readFile(t *testing.T, disk vfs.FS, name string) []byte {
	file, err := disk.Open(name)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

// rewrite replaces a file's content, or deletes the file if change returns nil.
func rewrite(t *testing.T, disk vfs.FS, name string, change func([]byte) []byte) {
	data := change(readFile(t, disk, name))
	require.NoError(t, disk.Remove(name))
	if data != nil {
		file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
	}
}

func flipBits(data []byte) []byte {
	for i := len(data) / 7; i < len(data); i += 1 + len(data)/7 {
		data[i] ^= 4
	}
	return data
}

func damageStore(t *testing.T, disk vfs.FS) {
	for _, name := range filesUnder(t, disk, "/data/store") {
		rewrite(t, disk, name, flipBits)
	}
}

// verifyOnS1 reads every journal from the replicas on s1, by making it their leader.
func verifyOnS1(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
	const server = "s1"
	s.AwaitHealth()
	for _, other := range s.Servers() {
		if other != server {
			_, err := s.Client().Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: other})
			require.NoError(t, err)
		}
	}
	s.Await(server+" to lead", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, server).Leads == nodetest.Shards })
	load.Verify()
	s.AwaitHealth()
	load.Verify()
}

func TestAServerComesBackFromAnyDamage(t *testing.T) {
	longtest.Only(t)
	harms := map[string]func([]byte) []byte{
		"flipped":   flipBits,
		"truncated": func(data []byte) []byte { return data[:len(data)/2] },
		"missing":   func([]byte) []byte { return nil },
	}
	for harm, change := range harms {
		for _, part := range []string{"identity", "site-map", "control-state", ".wal", "reach", "lifetimes", "/store/", "MANIFEST", "OPTIONS", ".sst", "/tapes/", "/slips/"} {
			t.Run(harm+" "+strings.Trim(part, "/"), func(t *testing.T) {
				inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
					s.Kill("s1")
					harmed := slices.DeleteFunc(filesUnder(t, s.Disks["s1"], "/data"), func(name string) bool { return !strings.Contains(name, part) })
					require.NotEmpty(t, harmed)
					for _, name := range harmed {
						rewrite(t, s.Disks["s1"], name, change)
					}
					s.Start("s1")
					verifyOnS1(t, s, load)
				})
			})
		}
	}
}

func TestDamageIsKeptUpToALimit(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		for round := 1; round <= 3; round++ {
			s.Kill("s1")
			damageStore(t, s.Disks["s1"])
			damaged := filesUnder(t, s.Disks["s1"], "/data/store")
			s.Start("s1")
			aside := nodetest.Host(s.AwaitHealth(), "s1").SetAside
			require.Len(t, aside, round)
			if round == 1 {
				require.Len(t, filesUnder(t, s.Disks["s1"], aside[0]), len(damaged))
			}
		}
		s.Kill("s1")
		damageStore(t, s.Disks["s1"])
		for range 2 {
			_, err := s.TryStart("s1")
			require.ErrorContains(t, err, "damaged its data 4 times")
		}
		load.Verify()
	})
}

// Empty replicas would vouch for each other, and the site would begin again from nothing.
func TestDamageToEveryCopyStopsTheShards(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		all := s.Servers()
		s.Kill(all...)
		intact := s.Copy("s3")
		for _, name := range all {
			damageStore(t, s.Disks[name])
		}
		for range 2 {
			s.Start(all...)
			receipt, err := trySend(t, s.Client(), load.Subjects[0], "usurper", 10*time.Second)
			require.Error(t, err, receipt)
			awaitProblem(s, "no leader")
			s.Kill(all...)
		}
		s.Disks["s3"] = intact
		s.Start(all...)
		verifyOnS1(t, s, load)
	})
}

func TestAnUnknownFormatIsRefusedAndLeftAlone(t *testing.T) {
	for name, fromTheFuture := range map[string]func(*testing.T, vfs.FS){
		"identity": func(t *testing.T, disk vfs.FS) {
			rewrite(t, disk, "/data/identity.json", func(data []byte) []byte {
				return bytes.Replace(data, fmt.Appendf(nil, `"format":%d`, version.Current), []byte(`"format":99`), 1)
			})
		},
		"store": func(t *testing.T, disk vfs.FS) {
			db, err := pebble.Open("/data/store", &pebble.Options{FS: disk})
			require.NoError(t, err)
			require.NoError(t, db.Set([]byte{0}, []byte{0, 0, 0, 99, 's'}, nil))
			require.NoError(t, db.Flush())
			require.NoError(t, db.Close())
		},
		"Pebble": func(t *testing.T, disk vfs.FS) {
			file, err := disk.Create(fmt.Sprintf("/data/store/marker.format-version.%06d.099", 99), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				s.Kill("s1")
				fromTheFuture(t, s.Disks["s1"])
				_, err := s.TryStart("s1")
				require.ErrorContains(t, err, "99")
				require.NotContains(t, strings.Join(filesUnder(t, s.Disks["s1"], "/data"), " "), "damaged")
			})
		})
	}
}

func TestDamageFoundWhileAnotherServerIsAwayCostsNoStore(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		s.Kill("s1")
		for _, name := range filesUnder(t, s.Disks["s1"], "/data/store/tapes") {
			rewrite(t, s.Disks["s1"], name, flipBits)
		}
		s.Start("s1")
		require.Empty(t, nodetest.Host(s.AwaitHealth(), "s1").SetAside, "nothing has read the tapes yet")
		s.Kill("s2")
		status := awaitProblem(s, "waits for s2")
		require.Empty(t, nodetest.Host(status, "s1").SetAside)
		s.Start("s2")
		s.Await("the rebuild", func(status *tesselv1.SiteStatus) bool { return len(nodetest.Host(status, "s1").GetSetAside()) > 0 })
		verifyOnS1(t, s, load)
	})
}

// addUnreadableRun spoils the first shard in a store, which reads its live runs when it is opened.
func addUnreadableRun(t *testing.T, disk vfs.FS) {
	db, err := pebble.Open("/data/store", &pebble.Options{FS: disk})
	require.NoError(t, err)
	iter, err := db.NewIter(nil)
	require.NoError(t, err)
	require.True(t, iter.SeekGE([]byte{1}))
	key := slices.Concat(iter.Key()[:5], []byte("rL12345678"))
	require.NoError(t, errors.Join(iter.Close(), db.Set(key, []byte{0xff}, nil), db.Flush(), db.Close()))
}

// The server meets this damage as it starts its replicas, before it can have heard or answered anyone.
func TestDamageThatEndsEveryStartIsSetAside(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		all := s.Servers()
		s.Kill(all...)
		addUnreadableRun(t, s.Disks["s1"])
		s.Start(all...)
		require.Len(t, nodetest.Host(s.AwaitHealth(), "s1").SetAside, 1)
		verifyOnS1(t, s, load)
	})
}
