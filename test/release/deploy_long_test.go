//go:build long

package release

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowestOrder is far above a restart of a host, and far below any wait for a lease or for new code.
const slowestOrder = 10 * time.Second

func TestAnApplicationGoesToVersion2AndBackUnderLoad(t *testing.T) {
	s := startSite(t, "unprepared")
	upgraded, left := []string{"t1", "t2", "t3"}, []string{"t4", "t5", "t6"}
	names := append(append([]string{}, upgraded...), left...)
	for _, name := range names {
		// t6 has even missed the release that reads ahead.
		s.addTractor(name, map[bool]string{false: "1", true: "unprepared"}[name == "t6"])
		s.awaitOnBoard(name)
	}
	for i := range 20 {
		names = append(names, fmt.Sprint("box", i))
	}
	l := s.startLoad("order", names, 20*time.Millisecond)
	s.deploy("1", servers...)
	s.deploy("2", servers...)
	s.deploy("2", upgraded...)

	// On a server, their subjects gain events of version 2.
	for _, name := range left {
		require.NoError(t, s.move(name, ""))
		s.awaitAshore(name)
	}
	time.Sleep(time.Second)
	for _, name := range left[:2] {
		require.NoError(t, s.move(name, name))
		s.awaitOnBoard(name)
	}
	require.ErrorContains(t, s.move("t6", "t6"), tooOld)
	versions := s.tessel("", "host", "versions")
	t.Log(versions)
	for _, want := range []string{
		`servers \(3\): s1, s2, s3\n.*\n +event "noted": writes 2, reads up to 2`, `tractors \(3\): t1, t2, t3\n.*\n +event "noted": writes 2`,
		`tractors \(2\): t4, t5\n.*\n +event "noted": writes 1, reads up to 2`, `tractors \(1\): t6\n.*\n +event "noted": writes 1, reads up to 1`,
	} {
		require.Regexp(t, want, versions)
	}

	s.deploy("1", upgraded...)
	s.deploy("1", servers...)
	s.awaitProblem("such as t6")
	s.deploy("1", "t6")
	s.await("t6 can be given its subject", func() bool { return s.move("t6", "t6") == nil })
	for name := range s.tractors {
		s.awaitOnBoard(name)
	}
	s.judge(l, names)
	require.Less(t, l.slowest, slowestOrder)
	s.await("all is well", func() bool { return s.problems() == "" })
	for _, name := range []string{"t1", "t4", "t6", "box0"} {
		versions := map[uint32]bool{}
		for _, linked := range s.journal(name) {
			for _, event := range linked.Entry.Events {
				versions[event.Version] = true
			}
		}
		require.Len(t, versions, 2, "%s has events of both versions", name)
	}
}
