package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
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
	tessel(2, "resolve-many", "cancelled", "--reason", "no filter", "--yes")
	tessel(2, "resolve-many", "cancelled", "--reason", "an empty filter", "--kind", "log", "--prefix", "", "--yes")
	require.Contains(t, tessel(0, append(byFilter, "--dry-run")...), "2 planned.")
	require.Equal(t, 6, strings.Count(tessel(0, "list", "--state", "in-doubt"), "yard/log/"))
	tessel(0, append(byFilter, "--yes")...)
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
	require.Contains(t, fromFile(1, "key,ruling\nT-1,fulfilled\nT-2,maybe\n"), `line 3: the ruling must be fulfilled or cancelled, not "maybe"`)
	require.Contains(t, fromFile(1, "key,ruling\nT-1,fulfilled\nyard/k/T-1,cancelled\n"), "lines 2 and 3 rule differently")
	require.Equal(t, 4, strings.Count(tessel(0, "list", "--state", "in-doubt"), "yard/log/"))

	file := "\ufeffSubject;ID;Key;Ruling;Reason\r\n;;T-1;fulfilled;\r\n;;;;\r\nyard/log/T-2;" + ids["T-2"] + ";;Cancelled;still on the tractor\r\n;;K-1;fulfilled;\r\n;;K-9;fulfilled;\r\n"
	told := fromFile(3, file)
	require.Regexp(t, `failed .* line 5 .* cancelled already, by kim`, told)
	require.Regexp(t, `failed .* line 6 .* no commitment matches the key "K-9"`, told)
	require.Equal(t, "FULFILLED the crane's log", fmt.Sprint(settlement("T-1").State, " ", settlement("T-1").Reason))
	require.Equal(t, "CANCELLED still on the tractor", fmt.Sprint(settlement("T-2").State, " ", settlement("T-2").Reason))
	require.Contains(t, fromFile(3, file), "2 unchanged, 2 failed.")

	require.Equal(t, 2, strings.Count(tessel(0, "resolve-many", "fulfilled", "--all", "--reason", "all are on their cranes", "--yes", "--json"), `"ruling":"FULFILLED"`))
	require.Equal(t, tesselv1.CommitmentState_FULFILLED, settlement("T-3").State)
}
