package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func inUnfinishedSite(t *testing.T, test func(*testing.T, *nodetest.Site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3).Unfinished().Found())
	})
}

// folderFormats lists the oldest version that may open each running server's folder, after a power cut.
func folderFormats(t *testing.T, s *nodetest.Site) (formats []uint32) {
	for _, name := range s.Servers() {
		file, err := s.Copy(name).Open("/data/identity.json")
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		var identity struct{ Format uint32 }
		require.NoError(t, json.Unmarshal(data, &identity))
		formats = append(formats, identity.Format)
	}
	return formats
}

func TestANewSiteStartsAtTheCurrentFormat(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		status := s.AwaitHealth()
		require.EqualValues(t, version.Current, status.Upgrade.Format)
		require.Empty(t, status.Warnings)
		require.Equal(t, []uint32{7, 7, 7}, folderFormats(t, s))
	})
}

func TestASiteKeepsItsFormatUntilAnOperatorFinishes(t *testing.T) {
	inUnfinishedSite(t, func(t *testing.T, s *nodetest.Site) {
		load := s.StartLoad(12, 20*time.Millisecond)
		s.Kill("s3")
		awaitProblem(s, "s3 is silent")
		_, err := s.Client().Admin().FinishUpgrade(t.Context(), new(tesselv1.FinishUpgradeRequest))
		require.True(t, refusal.Is(err, refusal.WrongState), err)
		require.ErrorContains(t, err, "the server s3 is silent")

		s.Start("s3")
		time.Sleep(5 * time.Second)
		status := s.AwaitHealth()
		require.EqualValues(t, version.Oldest, status.Upgrade.Format)
		require.Contains(t, status.Warnings[0], "is not finished")
		require.Equal(t, []uint32{6, 6, 6}, folderFormats(t, s))

		s.Finish()
		s.Finish()
		require.Empty(t, s.AwaitHealth().Warnings)
		require.Equal(t, []uint32{7, 7, 7}, folderFormats(t, s))
		load.Verify()
	})
}

func TestAFinishSurvivesAPowerCutAtAnyPoint(t *testing.T) {
	for _, after := range []time.Duration{0, 1, 2, 3, 4, 6, 10, 100, 210, 300, 500} {
		t.Run(fmt.Sprint(after*time.Millisecond), func(t *testing.T) {
			inUnfinishedSite(t, func(t *testing.T, s *nodetest.Site) {
				load, admin := s.StartLoad(3, 50*time.Millisecond), s.Client().Admin()
				time.Sleep(time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), after*time.Millisecond+time.Second)
				defer cancel()
				answered := make(chan error, 1)
				go func() {
					_, err := admin.FinishUpgrade(ctx, new(tesselv1.FinishUpgradeRequest))
					answered <- err
				}()
				time.Sleep(after * time.Millisecond)
				s.Kill("s1", "s2", "s3")
				decided := <-answered == nil
				s.Start("s1", "s2", "s3")
				time.Sleep(3 * time.Second)
				if status := s.AwaitHealth(); !decided && status.Upgrade.Format == version.Oldest {
					require.Equal(t, []uint32{6, 6, 6}, folderFormats(t, s), "a finish that did not happen leaves the way back open")
					s.Finish()
				}
				require.EqualValues(t, version.Current, s.AwaitHealth().Upgrade.Format)
				require.Equal(t, []uint32{7, 7, 7}, folderFormats(t, s))
				load.Verify()
			})
		})
	}
}

func TestARestoreKeepsItsBackupsFormat(t *testing.T) {
	inUnfinishedSite(t, func(t *testing.T, s *nodetest.Site) {
		s.StartLoad(6, time.Second).Verify()
		before := s.Backup()
		s.Finish()
		after := s.Backup()
		s.Restore(before)
		require.EqualValues(t, version.Oldest, s.AwaitHealth().Upgrade.Format)
		require.Equal(t, []uint32{6, 6, 6}, folderFormats(t, s))
		s.Restore(after)
		require.EqualValues(t, version.Current, s.AwaitHealth().Upgrade.Format)
	})
}

func TestAnUpgradeIsFinishedOverHTTP(t *testing.T) {
	inUnfinishedSite(t, func(t *testing.T, s *nodetest.Site) {
		_, site := get(t, s, "http://s1:2/v1/site")
		require.Regexp(t, `"upgrade":\s*{\s*"format":\s*6,\s*"version":\s*7,\s*"waiting"`, site)
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			return s.Net.Boot("client").Dial(ctx, address)
		}
		web := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
		response, err := web.Post("http://s2:2/v1/upgrade/finish", "application/json", strings.NewReader("{}"))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		s.Await("the end of the finish", func(status *tesselv1.SiteStatus) bool { return status.Upgrade.Format == version.Current })
	})
}
