package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/config"
)

func TestRulingOnManyDoubts(t *testing.T) {
	s := startSite(t)
	ids := map[string]string{}
	jam := func(names ...string) {
		for _, name := range names {
			ids[name] = s.append("yard/log/"+name, fmt.Sprintf(`{"commitments":[{"target":"crane","key":%q,"data":{"jam":true}}]}`, name)).Commitments[0]
		}
		for _, name := range names {
			s.awaitCommitment("yard/log/"+name, ids[name], inDoubt)
		}
	}
	tessel := func(exit int, args ...string) string {
		t.Helper()
		return run(t, exit, append(append([]string{"commitment"}, args...), "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")...)
	}
	settlement := func(name string) *tesselv1.Settlement {
		return s.awaitCommitment("yard/log/"+name, ids[name], tesselv1.CommitmentState.Settled).Settlement
	}
	jam("K-1", "K-2", "T-1")
	between := time.Now().Format(time.RFC3339Nano)
	jam("K-3", "T-2", "T-3")

	for filter, want := range map[string]int{
		"--action crane --kind log --reopened=false": 6, "--prefix K-": 3, "--older-than " + between: 3, "--prefix K- --older-than " + between: 2,
		"--action gate": 0, "--kind job": 0, "--reopened": 0, "--older-than 1h": 0,
	} {
		require.Equal(t, want, strings.Count(tessel(0, append([]string{"list"}, strings.Fields(filter)...)...), "yard/log/"), filter)
	}

	byFilter := []string{"resolve-many", "cancelled", "--prefix", "K-", "--older-than", between, "--by", "kim", "--reason", "the crane was off"}
	tessel(2, byFilter...)
	tessel(2, "resolve-many", "cancelled", "--reason", "no filter", "--dry-run")
	for _, flag := range []string{"--prefix", "--subject", "--site", "--file"} {
		require.Contains(t, tessel(2, "resolve-many", "cancelled", "--reason", "an unset variable", "--kind", "log", flag, "", "--dry-run"), flag+" is empty")
	}
	plan := filepath.Join(t.TempDir(), "plan.csv")
	require.Contains(t, tessel(0, append(byFilter, "--dry-run", "--save", plan)...), "2 planned.")
	require.Contains(t, tessel(2, append(byFilter, "--yes")...), "--yes rules only on what a file lists")
	require.Equal(t, 6, strings.Count(tessel(0, "list", "--state", "in-doubt"), "yard/log/"))
	tessel(0, "resolve-many", "--file", plan, "--by", "kim", "--yes")
	for _, name := range []string{"K-1", "K-2"} {
		require.Equal(t, "CANCELLED kim the crane was off", fmt.Sprint(settlement(name).State, " ", settlement(name).By, " ", settlement(name).Reason))
	}
	require.Contains(t, tessel(3, "resolve", "yard/log/K-1", ids["K-1"], "cancelled", "--by", "lee", "--reason", "I looked too"), "kim has ruled")

	fromFile := func(exit int, text string) string {
		t.Helper()
		path := filepath.Join(t.TempDir(), "rulings.csv")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return tessel(exit, "resolve-many", "--file", path, "--reason", "the crane's log", "--yes")
	}
	require.Contains(t, fromFile(1, "key,ruling\nT-1,fulfilled\nT-2,maybe\n"), `line 3: the ruling must be fulfilled, cancelled or not-started, not "maybe"`)
	require.Contains(t, fromFile(1, "key,ruling\nT-1,fulfilled\nyard/k/T-1,cancelled\n"), "lines 2 and 3 rule differently")
	require.Equal(t, 4, strings.Count(tessel(0, "list", "--state", "in-doubt"), "yard/log/"))

	file := "\ufeffSubject;ID;Key;Ruling;Reason\r\n;;T-1;fulfilled;\r\n;;;;\r\nyard/log/T-2;" + ids["T-2"] + ";;Cancelled;still on the tractor\r\n;;K-1;fulfilled;\r\n;;K-9;fulfilled;\r\n"
	told := fromFile(3, file)
	require.Regexp(t, `failed .* line 5 .* cancelled already, by kim`, told)
	require.Regexp(t, `failed .* line 6 .* no commitment matches the key "K-9"`, told)
	require.Equal(t, "FULFILLED the crane's log", fmt.Sprint(settlement("T-1").State, " ", settlement("T-1").Reason))
	require.Equal(t, "CANCELLED still on the tractor", fmt.Sprint(settlement("T-2").State, " ", settlement("T-2").Reason))
	require.Contains(t, fromFile(3, file), "2 unchanged, 2 failed.")

	plan = filepath.Join(t.TempDir(), "plan.csv")
	tessel(0, "resolve-many", "fulfilled", "--all", "--reason", "all are on their cranes", "--dry-run", "--save", plan)
	jam("unseen")
	require.Equal(t, 2, strings.Count(tessel(0, "resolve-many", "--file", plan, "--yes", "--json"), `"ruling":"FULFILLED"`))
	require.Equal(t, tesselv1.CommitmentState_FULFILLED, settlement("T-3").State)
	require.Contains(t, tessel(0, "list", "--state", "in-doubt"), "yard/log/unseen")
}

func TestARulingLandsOnlyOnTheKeyThatItWasMadeOn(t *testing.T) {
	const subject = "yard/log/a"
	// The target never answers a call. It closes each first key when it is asked, and the test says what became of the others.
	var laterKeys atomic.Value
	laterKeys.Store("")
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		state := laterKeys.Load().(string)
		if !strings.Contains(r.Header.Get("Idempotency-Key"), ".") {
			state = "closed"
		}
		if r.URL.Path != "/check" || state == "" {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		fmt.Fprintf(w, `{"outcome":%q}`, state)
	}))
	defer target.Close()
	s := startSiteWith(t, map[string]config.Target{"crane": {URL: target.URL, CheckURL: target.URL + "/check"}})
	tessel := func(exit int, args ...string) string {
		t.Helper()
		return run(t, exit, append(append([]string{"commitment"}, args...), "--reason", "I looked", "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")...)
	}
	doubtUnderFreshKey := func() (id, first string) {
		id = s.append(subject, `{"commitments":[{"target":"crane"}]}`).Commitments[0]
		await(t, "it is in doubt under a fresh key", func() bool {
			c := s.awaitCommitment(subject, id, inDoubt)
			return c.FreshKeys == 1
		})
		return id, "yard/c/" + id
	}

	id, first := doubtUnderFreshKey()
	for _, text := range []string{"key\n" + first, "subject,id,key\n" + subject + "," + id + "," + first, "subject,id\n" + subject + "," + id} {
		path := filepath.Join(t.TempDir(), "rulings.csv")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		for _, mode := range []string{"--dry-run", "--yes"} {
			require.Contains(t, tessel(3, "resolve-many", "cancelled", "--file", path, mode), first+".1")
		}
	}
	require.Contains(t, tessel(3, "resolve", subject, id, "cancelled"), "has gone on under the fresh key")
	tessel(0, "resolve", subject, id, "fulfilled", "--key", first+".1")

	id, first = doubtUnderFreshKey()
	laterKeys.Store("done")
	s.awaitCommitment(subject, id, tesselv1.CommitmentState.Settled)
	require.Contains(t, tessel(3, "resolve", subject, id, "fulfilled", "--key", first), "the ruling is on another")
}

func TestAFileThatRulesOnAReusedKeyCanBeRunAgain(t *testing.T) {
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var status int
		_ = json.NewDecoder(r.Body).Decode(&status) // The test sends it.
		w.WriteHeader(status)
	}))
	defer target.Close()
	s := startSiteWith(t, map[string]config.Target{"crane": {URL: target.URL, CancelOn: []int{400}}})
	for _, call := range []struct {
		status int
		ends   func(tesselv1.CommitmentState) bool
	}{{400, tesselv1.CommitmentState.Settled}, {500, inDoubt}} {
		id := s.append("yard/log/a", fmt.Sprintf(`{"commitments":[{"target":"crane","key":"K","data":%d}]}`, call.status)).Commitments[0]
		s.awaitCommitment("yard/log/a", id, call.ends)
	}
	path := filepath.Join(t.TempDir(), "rulings.csv")
	require.NoError(t, os.WriteFile(path, []byte("key,ruling,reason\nK,fulfilled,seen\n"), 0o600))
	args := []string{"commitment", "resolve-many", "--file", path, "--yes", "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m"}
	run(t, 0, args...)
	require.Contains(t, run(t, 0, args...), "1 unchanged")
}

func TestASavedPlanKeepsTheWhiteSpaceOfASubjectsName(t *testing.T) {
	s := startSite(t)
	for _, subject := range []string{"yard/log/a ", "yard/log/ "} {
		s.awaitCommitment(subject, s.append(subject, `{"commitments":[{"target":"crane","data":{"jam":true}}]}`).Commitments[0], inDoubt)
	}
	plan := filepath.Join(t.TempDir(), "rulings.csv")
	many := []string{"commitment", "resolve-many", "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m"}
	require.Contains(t, run(t, 0, append(many, "cancelled", "--all", "--reason", "I looked", "--dry-run", "--save", plan)...), "2 planned")
	run(t, 0, append(many, "--file", plan, "--yes")...)
}

func TestASavedRulingDoesNotCancelALaterCallUnderTheSameKey(t *testing.T) {
	const subject = "yard/log/a"
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGatewayTimeout) }))
	defer target.Close()
	s := startSiteWith(t, map[string]config.Target{"crane": {URL: target.URL, Repeat: "deduplicated", RemembersKeys: 24 * time.Hour}})
	tessel := func(exit int, args ...string) string {
		t.Helper()
		return run(t, exit, append(append([]string{"commitment"}, args...), "--reason", "I looked", "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")...)
	}
	id := s.append(subject, `{"commitments":[{"target":"crane"}]}`).Commitments[0]
	var plan string
	await(t, "a dry run finds it in doubt", func() bool {
		plan = filepath.Join(t.TempDir(), "rulings.csv")
		return strings.Contains(tessel(0, "resolve-many", "cancelled", "--all", "--dry-run", "--save", plan), id)
	})
	seen := s.awaitCommitment(subject, id, inDoubt).Release.Position
	await(t, "it is in doubt after another call", func() bool { return s.awaitCommitment(subject, id, inDoubt).Release.Position > seen })

	require.Contains(t, tessel(3, "resolve-many", "--file", plan, "--yes"), "released again")
	require.Contains(t, tessel(3, "resolve", subject, id, "cancelled", "--released-at", fmt.Sprint(seen)), "released again")

	tessel(0, "cancel", subject, id) // That ends the repeats.
	last := s.awaitCommitment(subject, id, inDoubt).Release.Position
	require.Contains(t, tessel(3, "resolve", subject, id, "cancelled"), fmt.Sprint("released again at position ", last))
	require.NoError(t, os.WriteFile(plan, []byte("subject,id\n"+subject+","+id), 0o600))
	require.Contains(t, tessel(3, "resolve-many", "cancelled", "--file", plan, "--dry-run"), "released again")
	require.Contains(t, tessel(0, "resolve-many", "cancelled", "--all", "--dry-run"), "1 planned")
	tessel(0, "resolve", subject, id, "cancelled", "--released-at", fmt.Sprint(last))
}
