//go:build long

package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/node/config"
)

type move struct {
	// Vehicle is the URL that takes the actions.
	Vehicle    string
	By, LiftBy time.Time
}

var (
	// chimed has the true time, which a truck's own may not be.
	chimed = tessel.Event(trucks, "chimed", func(*tessel.None, time.Time) {})
	chime  = tessel.Command(trucks, "chime", func(d *tessel.Decision, _, _ tessel.None) error {
		chimed.Record(d, time.Now())
		return nil
	})
	acceptMove = tessel.Command(trucks, "accept", func(d *tessel.Decision, _ tessel.None, m move) error {
		drive := truckDrive.Owe(d, m.Vehicle, tessel.Deadline(m.By))
		truckLift.Owe(d, m.Vehicle, tessel.After(drive), tessel.NotAfter(m.LiftBy))
		chime.Schedule(d, "chime", m.By, tessel.None{})
		return nil
	})
)

// lane is a truck's process, and the vehicle that it drives.
type lane struct {
	*site
	truck     *devcluster.Tractor
	disk, url string
	boots     int
	arrived   chan struct{}
	move
	lift string

	mu    sync.Mutex
	calls map[string][]time.Time
}

// adding guards the clusters, which take one tractor at a time.
var adding sync.Mutex

func newLane(t *testing.T, shared *site, name string, lease, clockOff time.Duration) *lane {
	own := *shared
	own.t = t
	l := &lane{site: &own, arrived: make(chan struct{}), calls: map[string][]time.Time{}}
	vehicle := httptest.NewServer(l)
	t.Cleanup(vehicle.Close)
	var err error
	adding.Lock()
	l.truck, err = l.NewTractor(name, truckCommand, 0, func(settings *config.Tractor) {
		settings.Subject, settings.Lease, l.disk, l.url = trucks.Subject(devcluster.Site, name), lease, settings.DataDir, vehicle.URL
	})
	adding.Unlock()
	require.NoError(t, err)
	l.truck.Prepare = func(cmd *exec.Cmd) {
		cmd.Env = append(cmd.Env, fmt.Sprint(truckClockOff, "=", clockOff), fmt.Sprint(truckBoot, "=", l.boots))
	}
	require.NoError(t, l.truck.Start())
	t.Cleanup(func() {
		l.truck.Kill()
		showLogOnFailure(t, l.truck.Process)
	})
	require.NoError(t, l.truck.AwaitHolding(t.Context()))
	return l
}

func (l *lane) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	action := r.URL.Path[1:]
	l.mu.Lock()
	l.calls[action] = append(l.calls[action], time.Now())
	l.mu.Unlock()
	if action == "drive" {
		select {
		case <-l.arrived:
		case <-r.Context().Done():
		}
	}
}

func (l *lane) starts(action string) []time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.calls[action])
}

func (l *lane) awaitStart(action string, nth int) time.Time {
	await(l.t, "the "+action+" starts", func() bool { return len(l.starts(action)) >= nth })
	return l.starts(action)[nth-1]
}

// enter has the truck accept a move, and cuts it off once it drives.
func (l *lane) enter(by, liftBy time.Duration) {
	l.move = move{l.url, time.Now().Add(by), time.Now().Add(liftBy)}
	_, _, err := acceptMove.Send(l.context(), l.client, l.truck.Subject, l.move)
	require.NoError(l.t, err)
	l.awaitStart("drive", 1)
	owes := l.describe(l.truck.Subject).Owes
	l.lift = owes[1].Id
	require.NotNil(l.t, owes[1].Release, "the lift is released ahead")
	l.truck.SetWiFi(false)
	await(l.t, "the truck has kept the site's time", func() bool {
		_, err := os.Stat(filepath.Join(l.disk, "time"))
		return err == nil
	})
}

func (l *lane) reboot(whileOff func()) {
	l.truck.Kill()
	whileOff()
	l.boots++
	require.NoError(l.t, l.truck.Start())
}

// leave syncs, and checks what must hold in any lane. It returns the truck's rejected entries.
func (l *lane) leave(lifts int, liftEnds tesselv1.CommitmentState) (rejected []*tesselv1.Entry) {
	subject := l.truck.Subject
	l.truck.SetWiFi(true)
	await(l.t, "the truck has synced", func() bool {
		d := l.describe(subject)
		return d.Tractor.GetServer() != "" && d.Tractor.BacklogBytes == 0 && d.InboxCount == 0 && len(d.Timers) == 0
	})
	l.awaitCommitment(subject, l.lift, func(state tesselv1.CommitmentState) bool { return state == liftEnds })

	alarmsIn := func(entry *tesselv1.Entry) (chimes, deadlines int) {
		times, err := chimed.Decode(entry)
		require.NoError(l.t, err)
		require.False(l.t, slices.ContainsFunc(times, l.By.After), "the timer fired early")
		for _, change := range entry.Commitments {
			if change.GetOverdue() {
				deadlines++
			}
		}
		return len(times), deadlines
	}
	var saved [2]int
	for _, linked := range l.journal(subject) {
		chimes, deadlines := alarmsIn(linked.Entry)
		saved = [2]int{saved[0] + chimes, saved[1] + deadlines}
	}
	require.Equal(l.t, [2]int{1, 1}, saved, "the timer and the deadline are each in the journal once")
	page, err := l.client.API().ListRejected(l.context(), &tesselv1.ListRejectedRequest{Subject: subject})
	require.NoError(l.t, err)
	for _, step := range page.Steps {
		alarmsIn(step.Entry)
		rejected = append(rejected, step.Entry)
	}
	require.Len(l.t, l.starts("drive"), 1)
	require.Len(l.t, l.starts("lift"), lifts)
	require.False(l.t, slices.ContainsFunc(l.starts("lift"), l.LiftBy.Before), "the lift started late")
	require.False(l.t, slices.ContainsFunc(l.starts("halt"), l.By.After), "the halt came early")
	return rejected
}

// haltBases says how each halt that the site knows of was settled.
func (l *lane) haltBases() (bases []tesselv1.Basis) {
	list, err := l.client.API().ListCommitments(l.context(), &tesselv1.ListCommitmentsRequest{Subject: l.truck.Subject})
	require.NoError(l.t, err)
	for _, c := range list.Commitments {
		if truckHalt.Matches(c) {
			bases = append(bases, c.Settlement.GetBasis())
		}
	}
	return bases
}

// keepsTime is a lane in which nothing else goes wrong.
func (l *lane) keepsTime() {
	l.enter(30*time.Second, time.Minute)
	offline := time.Until(l.By)
	late := l.awaitStart("halt", 1).Sub(l.By)
	require.Less(l.t, late, 100*time.Millisecond+offline/50)
	require.Empty(l.t, l.starts("lift"))
	arrival := time.Now()
	close(l.arrived)
	l.t.Logf("after %v offline the halt was %v late, and the lift began %v after the drive", offline, late, l.awaitStart("lift", 1).Sub(arrival))
	require.Empty(l.t, l.leave(1, tesselv1.CommitmentState_FULFILLED))
	require.Equal(l.t, []tesselv1.Basis{tesselv1.Basis_REPORT}, l.haltBases())
	require.Len(l.t, l.starts("halt"), 1)
}

func (l *lane) expires() {
	l.enter(5*time.Second, 4*time.Second)
	l.awaitStart("halt", 1)
	close(l.arrived)
	require.Empty(l.t, l.leave(0, tesselv1.CommitmentState_CANCELLED))
	require.Contains(l.t, l.awaitCommitment(l.truck.Subject, l.lift, settled).Settlement.Reason, "it expired")
}

func (l *lane) reboots() {
	l.enter(5*time.Second, 6*time.Second)
	l.reboot(func() {})
	l.awaitStart("halt", 1)
	l.reboot(func() {})
	require.Empty(l.t, l.leave(0, tesselv1.CommitmentState_IN_DOUBT))
}

func (l *lane) getsAnOldDisk() {
	l.enter(5*time.Second, time.Minute)
	require.NoError(l.t, l.truck.Freeze())
	require.NoError(l.t, os.CopyFS(l.disk+".old", os.DirFS(l.disk)))
	require.NoError(l.t, l.truck.Thaw())
	l.awaitStart("halt", 1)
	close(l.arrived)
	l.awaitStart("lift", 1)
	l.reboot(func() {
		require.NoError(l.t, os.RemoveAll(l.disk))
		require.NoError(l.t, os.Rename(l.disk+".old", l.disk))
	})
	l.awaitStart("halt", 2)
	l.leave(1, tesselv1.CommitmentState_IN_DOUBT)
}

func (l *lane) isTakenOver() {
	l.enter(5*time.Second, time.Minute)
	_, err := l.client.Admin().TakeOverSubject(l.context(), &tesselv1.TakeOverSubjectRequest{Subject: l.truck.Subject, By: "ops"})
	require.NoError(l.t, err)
	l.awaitStart("halt", 1)
	close(l.arrived)
	l.awaitStart("lift", 1)
	require.NotEmpty(l.t, l.leave(1, tesselv1.CommitmentState_FULFILLED))
	require.Contains(l.t, l.haltBases(), tesselv1.Basis_GIVEN_UP)
	require.NotContains(l.t, l.haltBases(), tesselv1.Basis_UNSTARTED)
}

func (l *lane) outlastsItsLease() {
	l.enter(limits.MinTractorLease+time.Second, limits.MinTractorLease+5*time.Second)
	l.awaitStart("halt", 1)
	close(l.arrived)
	await(l.t, "the lease lapses", func() bool { return l.describe(l.truck.Subject).Holder.GetClass() == tesselv1.HostClass_SERVER })
	time.Sleep(time.Until(l.LiftBy))
	require.NotEmpty(l.t, l.leave(0, tesselv1.CommitmentState_CANCELLED))
	require.NotContains(l.t, l.haltBases(), tesselv1.Basis_UNSTARTED)
}

func TestATractorKeepsItsDeadlineInALane(t *testing.T) {
	t.Setenv(serversHostPads, "yes")
	// No lease lapses while many tractors are silent, so that lane has a site of its own.
	crowded, lonely := startSiteWith(t, nil), startSiteWith(t, nil)
	var lanes sync.WaitGroup
	for name, c := range map[string]struct {
		story           func(*lane)
		lease, clockOff time.Duration
	}{
		"plain":        {story: (*lane).keepsTime},
		"clock-ahead":  {story: (*lane).keepsTime, clockOff: 48 * time.Hour},
		"clock-behind": {story: (*lane).keepsTime, clockOff: -48 * time.Hour},
		"late-lift":    {story: (*lane).expires, clockOff: -48 * time.Hour},
		"reboot":       {story: (*lane).reboots, clockOff: 48 * time.Hour},
		"old-disk":     {story: (*lane).getsAnOldDisk},
		"takeover":     {story: (*lane).isTakenOver},
		"lapse":        {story: (*lane).outlastsItsLease, lease: limits.MinTractorLease},
	} {
		s := map[bool]*site{false: crowded, true: lonely}[c.lease != 0]
		// They mostly wait, so all run at once on any number of cores.
		lanes.Go(func() { t.Run(name, func(t *testing.T) { c.story(newLane(t, s, name, c.lease, c.clockOff)) }) })
	}
	lanes.Wait()
}
