//go:build long && linux

package blackbox

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

var (
	layoutFile = flag.String("layout", "", "describes processes that someone else runs; their files go beside it")
	tesselPath = flag.String("tessel", "tessel", "with -layout: the tessel command")
)

func readLayout(t *testing.T) (l *layout, dir string) {
	if *layoutFile == "" {
		t.Skip("it needs -layout")
	}
	text, err := os.ReadFile(*layoutFile)
	require.NoError(t, err)
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	require.NoError(t, decoder.Decode(&l))
	require.NotEmpty(t, l.Sites[home], "the layout needs a site named %s", home)
	require.NotEmpty(t, l.Crane, "the layout needs the crane's address")
	require.True(t, l.Office || len(l.Workers) == 0, "only the application has workers")
	for _, p := range l.Tractors {
		require.Contains(t, []string{gentle, rough, forgetful}, p.Name, "a tractor's name says what may be done to it")
	}
	return l, filepath.Dir(*layoutFile)
}

func TestPrepare(t *testing.T) {
	l, dir := readLayout(t)
	l.prepare(*tesselPath, dir)
}

// TestOtherMachines judges processes that someone else starts and harms. It only calls their API, and answers as the crane.
func TestOtherMachines(t *testing.T) {
	l, dir := readLayout(t)
	crane, err := net.Listen("tcp", cmp.Or(l.CraneListen, l.Crane))
	require.NoError(t, err)
	defer crane.Close()
	s := connect(t, l, dir, crane)
	s.awaitStart()
	s.require("a cluster that no earlier run has used", s.used)
	// Nobody tells the test when this tractor loses its disk.
	note(s.recorder, &s.Faults, fault{span{0, math.MaxInt64}, emptyDisk, forgetful})
	t.Logf("the load begins, and lasts %v", *duration)
	s.phase(folder(t, "other machines")+"/record.json", func() {
		play(rand.New(rand.NewPCG(*seed, 0)), *duration, append(s.load(), s.operators()...))
		t.Log("the load has ended; every process must now be up, and every link whole")
		s.settle()
	})
}

func (s *system) used() error {
	for _, at := range s.sites {
		page, err := ask(at.anyServer().subjects.ListSubjects, &pb.ListSubjectsRequest{})
		if err != nil {
			return err
		}
		i := slices.IndexFunc(page.Subjects, func(sum *pb.SubjectSummary) bool { return !slices.Contains(s.subjects[len(s.boxes):], sum.Subject) })
		require.Equal(s.t, -1, i, "%s already has subjects: start it on empty disks", at.name)
	}
	return nil
}

// operators do what needs only the API: drains, docking and takeovers.
func (s *system) operators() []actor {
	all := []actor{func(ctx context.Context, rng *rand.Rand) {
		for pause(ctx, between(rng, 15000, 40000)) {
			n, start := pick(rng, s.servers...), s.now()
			s.drainUntilSafe(n)
			note(s.recorder, &s.Faults, fault{s.since(start), "drain until safe to stop", n.name})
		}
	}}
	for _, tr := range s.tractors {
		all = append(all, func(ctx context.Context, rng *rand.Rand) {
			away := func(leave func()) func() {
				return func() {
					pause(ctx, between(rng, 5000, 25000)) // Most faults should find it carrying its subject.
					leave()
					pause(ctx, between(rng, 300, 4000))
					s.undock(tr)
				}
			}
			blows := []blow{{"dock", away(func() { s.dock(tr) })}}
			if tr.name != gentle {
				blows = append(blows, blow{"take over", away(func() { s.takeOver(tr.subject) })})
			}
			s.deal(ctx, rng, func() string { return tr.name }, blows)
		})
	}
	return all
}
