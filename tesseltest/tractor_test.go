package tesseltest_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// Each case here runs in the rig and on a real tractor, and must end alike. So a change to what tractors do offline fails until the rig has it too.

const (
	hauler = "test/hauler/t1"
	office = "test/hauler/office"
	// lease is longer than any case that does not wait for it.
	lease = 40 * time.Second
)

// order is all that a hauler can be told to do. It notes its text in any case.
type order struct {
	Text string
	// After sets a timer, whose handler halts. Tell sends a message.
	After time.Duration
	Tell  string
	// Drive opens a commitment, which is due By then if that is set. Cancel cancels the last.
	Drive  bool
	By     time.Duration
	Cancel bool
	// Lift opens one that follows the last drive, if that is unsettled. It starts From one time and Until another, if those are set.
	Lift        bool
	From, Until time.Duration
	// Brake opens one that starts offline: at once, or in the overdue handler if the order is a drive.
	Brake bool
	// Then is the order of the timer, if not to halt. One that is Broken fails, and one that Ticks sets its timer again.
	Then   *order
	Broken bool
	Ticks  int
}

type haulerState struct{ Owes string }

var (
	haulers = tessel.Define[haulerState]("hauler")
	wrote   = tessel.Event(haulers, "wrote", func(*haulerState, string) {})
	owes    = tessel.Event(haulers, "owes", func(s *haulerState, id string) { s.Owes = id })
	drive   = tessel.Action(haulers, "drive", func(d *tessel.Decision, _ haulerState, o tessel.Outcome[string]) {
		wrote.Record(d, map[bool]string{true: "fulfilled", false: "cancelled"}[o.Fulfilled])
		owes.Record(d, "")
	}).OnBoard().OnOverdue(func(d *tessel.Decision, _ haulerState, o tessel.Owed[string]) {
		if wrote.Record(d, "overdue"); o.Payload == "brake" {
			brake.Owe(d, "")
		}
	})
	lift = tessel.Action(haulers, "lift", func(d *tessel.Decision, _ haulerState, o tessel.Outcome[string]) {
		wrote.Record(d, map[[2]bool]string{{true, false}: "lifted", {false, false}: "no lift", {false, true}: "expired"}[[2]bool{o.Fulfilled, o.Expired}])
	}).OnBoard()
	brake = tessel.Action[haulerState, string](haulers, "brake", nil).StartsOffline()
	obey  *tessel.CommandType[order, tessel.None]
)

func init() {
	obey = tessel.Command(haulers, "obey", func(d *tessel.Decision, s haulerState, o order) error {
		if !d.OnBoard() && d.Subject() == hauler {
			o.Text += " ashore"
		}
		wrote.Record(d, o.Text)
		switch {
		case o.Broken:
			return errors.New("it is broken")
		case o.Ticks > 0:
			obey.Schedule(d, "tick", d.Now().Add(-time.Hour), order{Text: "tick", Ticks: o.Ticks - 1})
		case o.After > 0:
			obey.Schedule(d, "deadline", d.Now().Add(o.After), *cmp.Or(o.Then, &order{Text: "halt", Drive: true}))
		}
		if o.Tell != "" {
			obey.Tell(d, o.Tell, order{Text: "told"})
		}
		in := func(span time.Duration) (at time.Time) {
			if span > 0 {
				at = d.Now().Add(span)
			}
			return at
		}
		if o.Drive {
			s.Owes = drive.Owe(d, map[bool]string{true: "brake"}[o.Brake], tessel.Deadline(in(o.By)))
			owes.Record(d, s.Owes)
		} else if o.Brake {
			brake.Owe(d, "", tessel.NotBefore(in(o.From)))
		}
		if o.Lift {
			lift.Owe(d, "", tessel.After(s.Owes), tessel.NotBefore(in(o.From)), tessel.NotAfter(in(o.Until)))
		}
		if o.Cancel {
			d.Cancel(s.Owes)
		}
		return nil
	})
}

// yard has the hauler on a tractor, and the office on a server. Each call returns once all that follows from it has happened.
type yard interface {
	// Sender is on board for the hauler, unless that is ashore.
	tessel.Sender
	silence()
	hear()
	takeOver()
	// cutPower restarts the tractor.
	cutPower()
	pass(time.Duration)
	// block has drives put off, or started again.
	block(bool)
	// arrive ends the drive that is under way.
	arrive()
	// journal is as the subject's holder has it.
	journal(subject string) []*tessel.Entry
	starts() int
}

type play struct {
	yard
	*testing.T
}

func (p play) send(subject string, o order, want tesselv1.Status) {
	p.Helper()
	_, receipt, err := obey.Send(p.Context(), p.yard, subject, o)
	require.NoError(p, err)
	require.Equal(p, want, receipt.Status)
	require.Equal(p, want == provisional, receipt.ProvisionalRun != 0)
}

// notes lists what a subject wrote, and when a commitment fell in doubt.
func (p play) notes(subject string) string {
	var notes []string
	for _, entry := range p.journal(subject) {
		if entry.Parked != nil && !slices.Contains(notes, "parked") {
			notes = append(notes, "parked")
		}
		for _, change := range entry.Commitments {
			if change.GetDoubt() != "" {
				notes = append(notes, "doubt")
			}
		}
		written, err := wrote.Decode(entry)
		require.NoError(p, err)
		notes = append(notes, written...)
	}
	return strings.Join(notes, ", ")
}

func (p play) want(notes string, starts int) {
	p.Helper()
	const form = "%s; %d started"
	require.Equal(p, fmt.Sprintf(form, notes, starts), fmt.Sprintf(form, p.notes(hauler), p.starts()))
}

const (
	saved       = tesselv1.Status_SAVED
	provisional = tesselv1.Status_PROVISIONAL
)

var silences = map[string]func(play){
	"a timer fires on board, and its action waits for the link": func(p play) {
		p.send(hauler, order{Text: "accept", After: 8 * time.Second}, saved)
		p.silence()
		p.pass(10 * time.Second)
		p.want("accept, halt", 0)
		p.hear()
		p.want("accept, halt", 1)
	},
	"a timer that is set offline comes before the messages that wait ashore": func(p play) {
		p.silence()
		p.send(hauler, order{Text: "accept", After: time.Second}, provisional)
		p.pass(5 * time.Second)
		p.send(office, order{Tell: hauler}, saved)
		p.want("accept, halt", 0)
		p.hear()
		p.want("accept, halt, told", 1)
	},
	"a deadline passes on board, and its handler brakes": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true, By: 8 * time.Second, Brake: true}, saved)
		p.silence()
		p.want("go", 1)
		p.pass(10 * time.Second)
		p.want("go, overdue", 2)
		p.hear()
		p.want("go, overdue", 2)
	},
	"a timer whose handler fails holds up no other, and is parked once there is a link": func(p play) {
		p.silence()
		p.send(hauler, order{Text: "accept", After: time.Second, Then: &order{Broken: true}}, provisional)
		p.pass(2 * time.Second)
		p.send(hauler, order{Text: "wind", Ticks: 1}, provisional)
		p.want("accept, wind, tick", 0)
		p.hear()
		p.want("accept, wind, tick, parked", 0)
	},
	"a timer sets itself again in the past": func(p play) {
		p.silence()
		p.send(hauler, order{Text: "wind", Ticks: 3}, provisional)
		p.want("wind, tick, tick, tick", 0)
		p.hear()
		p.want("wind, tick, tick, tick", 0)
	},
	"a deadline passes after a power cut too": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true, By: 8 * time.Second, Brake: true}, saved)
		p.silence()
		p.cutPower()
		p.want("go", 1)
		p.pass(10 * time.Second)
		p.want("go, overdue", 2)
	},
	"it brakes at a time, and again after a power cut": func(p play) {
		p.silence()
		p.send(hauler, order{Text: "stop", Brake: true, From: 5 * time.Second}, provisional)
		p.want("stop", 0)
		p.pass(5 * time.Second)
		p.want("stop", 1)
		p.cutPower()
		p.want("stop, doubt", 2)
	},
	"a lift follows its drive offline": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true, Lift: true}, saved)
		p.silence()
		p.want("go", 1)
		p.arrive()
		p.want("go, fulfilled", 2)
		p.hear()
		p.want("go, fulfilled", 2)
	},
	"a lift follows its drive though a takeover came unheard": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true, Lift: true}, saved)
		p.silence()
		p.takeOver()
		p.arrive()
		p.want("go, doubt, doubt", 2)
	},
	"a lift starts at its time though its drive ended in a rejected step": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true, Lift: true, From: 15 * time.Second}, saved)
		p.silence()
		p.arrive()
		p.takeOver()
		p.want("go, doubt, doubt", 1)
		p.pass(16 * time.Second)
		p.want("go, doubt, doubt", 2)
	},
	"a lift follows its drive after a silence": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true, Lift: true}, saved)
		p.silence()
		p.hear()
		p.want("go", 1)
		p.arrive()
		p.want("go, fulfilled", 2)
	},
	"a lift is cancelled with its drive": func(p play) {
		p.block(true)
		p.send(hauler, order{Text: "go", Drive: true, Lift: true}, saved)
		p.silence()
		p.send(hauler, order{Text: "stay", Cancel: true}, provisional)
		p.block(false)
		p.want("go, stay, cancelled, no lift", 0)
	},
	"a lift starts at its time offline, and is not expired while it runs": func(p play) {
		p.send(hauler, order{Text: "plan", Lift: true, From: 8 * time.Second, Until: 9 * time.Second}, saved)
		p.silence()
		p.want("plan", 0)
		p.pass(10 * time.Second)
		p.want("plan", 1)
	},
	"a lift starts at its time online": func(p play) {
		p.send(hauler, order{Text: "plan", Lift: true, From: 2 * lease, Until: 2*lease + time.Second}, saved)
		p.pass(2*lease - 2*time.Second)
		p.want("plan", 0)
		p.pass(10 * time.Second)
		p.want("plan", 1)
	},
	"a lift expires offline": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true, Lift: true, Until: 8 * time.Second}, saved)
		p.silence()
		p.pass(10 * time.Second)
		p.arrive()
		p.want("go, expired, fulfilled", 1)
		p.hear()
		p.want("go, expired, fulfilled", 1)
	},
	"a power cut puts a lift that was released ahead in doubt, and it does not expire": func(p play) {
		p.send(hauler, order{Text: "plan", Lift: true, From: 8 * time.Second, Until: 9 * time.Second}, saved)
		p.silence()
		p.cutPower()
		p.pass(15 * time.Second)
		p.hear()
		p.want("plan, doubt", 0)
	},
	"a late end is flagged first": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true, By: 8 * time.Second}, saved)
		p.silence()
		p.pass(10 * time.Second)
		p.arrive()
		p.want("go, overdue, fulfilled", 1)
		p.hear()
		p.want("go, overdue, fulfilled", 1)
	},
	"its messages wait for the link": func(p play) {
		p.silence()
		p.send(hauler, order{Text: "tell", Tell: office}, provisional)
		require.Empty(p, p.notes(office))
		p.hear()
		require.Equal(p, "told", p.notes(office))
		p.send(hauler, order{Text: "on"}, saved)
		p.want("tell, on", 0)
	},
	"a new action waits for the link": func(p play) {
		p.silence()
		p.send(hauler, order{Text: "go", Drive: true}, provisional)
		p.pass(5 * time.Second)
		p.want("go", 0)
		p.hear()
		p.want("go", 1)
	},
	"a new action can be cancelled": func(p play) {
		p.silence()
		p.send(hauler, order{Text: "go", Drive: true}, provisional)
		p.send(hauler, order{Text: "stay", Cancel: true}, provisional)
		p.hear()
		p.want("go, stay, cancelled", 0)
	},
	"an action that was put off starts offline": func(p play) {
		p.block(true)
		p.send(hauler, order{Text: "go", Drive: true}, saved)
		p.silence()
		p.want("go", 0)
		p.block(false)
		p.arrive()
		p.want("go, fulfilled", 1)
		p.hear()
		p.want("go, fulfilled", 1)
	},
	"an action that was put off starts after the silence": func(p play) {
		p.block(true)
		p.send(hauler, order{Text: "go", Drive: true}, saved)
		p.silence()
		p.hear()
		p.want("go", 0)
		p.block(false)
		p.want("go", 1)
	},
	"an action that was put off can be cancelled": func(p play) {
		p.block(true)
		p.send(hauler, order{Text: "go", Drive: true}, saved)
		p.silence()
		p.send(hauler, order{Text: "stay", Cancel: true}, provisional)
		p.block(false)
		p.want("go, stay, cancelled", 0)
	},
	"a power cut keeps its steps, and puts its action in doubt": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true}, saved)
		p.silence()
		p.send(hauler, order{Text: "tell", Tell: office}, provisional)
		p.cutPower()
		p.send(hauler, order{Text: "on"}, provisional)
		p.want("go, tell, on", 1)
		require.Empty(p, p.notes(office))
		p.hear()
		p.want("go, tell, on, doubt", 1)
		require.Equal(p, "told", p.notes(office))
	},
	"a takeover rejects its steps, which still report": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true}, saved)
		p.silence()
		p.send(hauler, order{Text: "tell", Tell: office}, provisional)
		p.arrive()
		p.takeOver()
		p.want("go, doubt", 1)
		p.hear()
		p.send(hauler, order{Text: "on", Drive: true}, saved)
		p.want("go, doubt, fulfilled, on ashore", 1)
		require.Empty(p, p.notes(office))
	},
	"a takeover of one that is heard waits for its report": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true}, saved)
		p.takeOver()
		p.want("go, doubt", 1)
		p.arrive()
		p.want("go, doubt, fulfilled", 1)
	},
	"a server runs its subject from the end of its lease until it is back": func(p play) {
		p.send(hauler, order{Text: "go", Drive: true, After: 8 * time.Second}, saved)
		p.silence()
		p.send(hauler, order{Text: "lost"}, provisional)
		p.pass(lease / 2)
		p.want("go, lost, halt", 1)
		p.pass(lease)
		p.arrive()
		p.want("go, halt ashore, doubt", 1)
		p.hear()
		p.send(hauler, order{Text: "on"}, saved)
		p.want("go, halt ashore, doubt, fulfilled, on", 2)
	},
}

func TestASilentTractorDoesInTheRigWhatARealOneDoes(t *testing.T) {
	for name, story := range silences {
		for where, run := range map[string]func(*testing.T, func(play)){"in the rig": inRig, "on a tractor": onRealTractor} {
			t.Run(name+", "+where, func(t *testing.T) {
				t.Parallel()
				run(t, story)
			})
		}
	}
}

// randomDay plays steps that need no clock, with at most one drive, and returns what was seen after each.
func randomDay(p play, seed uint64) (seen []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	var driven, ended, blocked, silent bool
	send := func(subject string, o order) string {
		_, receipt, err := obey.Send(p.Context(), p.yard, subject, o)
		require.NoError(p, err)
		return fmt.Sprintf("%+v to %s is %v", o, subject, receipt.Status)
	}
	for i := range 8 {
		var did string
		switch choice := random.IntN(12); {
		case choice < 3 && silent:
			did, silent = "hear", false
			p.hear()
		case choice < 3:
			did, silent = "silence", true
			p.silence()
		case choice < 6 && !driven:
			did, driven = send(hauler, order{Text: "go", Drive: true, Lift: seed >= 24}), true
		case choice < 6 && p.starts() > 0 && !ended:
			did, ended = "arrive", true
			p.arrive()
		case choice == 6 && driven:
			did = send(hauler, order{Text: "stay", Cancel: true})
		case choice == 7:
			blocked = !blocked
			did = fmt.Sprint("block ", blocked)
			p.block(blocked)
		case choice == 8 && i > 2:
			did = "takeover"
			p.takeOver()
		case choice == 9 && silent:
			did, ended = "power cut", ended || p.starts() > 0
			p.cutPower()
		case choice == 10:
			did = send(office, order{Tell: hauler})
		default:
			did = send(hauler, order{Text: fmt.Sprint(i), Tell: office})
		}
		// The rig queues the notice of a power cut at once, and a site when it hears of it.
		notes := p.notes(hauler)
		doubts := strings.Count(notes, ", doubt")
		seen = append(seen, fmt.Sprintf("%s: %s; %d doubts, %d started; the office has %q", did, strings.ReplaceAll(notes, ", doubt", ""), doubts, p.starts(), p.notes(office)))
	}
	return seen
}

func TestRandomDaysGoAlikeInTheRigAndOnATractor(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var onTractor []string
			onRealTractor(t, func(p play) { onTractor = randomDay(p, seed) })
			inRig(t, func(p play) { require.Equal(p, onTractor, randomDay(p, seed)) })
		})
	}
}
