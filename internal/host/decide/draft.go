package decide

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

const usualEntryBytes = 4 << 10

// Host is what deciding needs from the host that runs the subject.
type Host interface {
	commitment.Holder
	// NewNumber numbers a new commitment. A handler that was given up may still call it.
	NewNumber() uint64
	// IgnoresOutcome reports whether an action has no outcome handler.
	IgnoresOutcome(action string) bool
	// MayRelease reports whether a waiting commitment's action can start at
	// once, or as soon as its key is granted. If it can, the step releases it.
	MayRelease(c *tesselv1.Commitment) bool
	// ReportWithin is 0 for a commitment that it has let be released, unless its action is long.
	ReportWithin(c *tesselv1.Commitment) time.Duration
	// Address notes in a change that opens or releases a promise which outside system this host would call for it.
	Address(promise *tesselv1.Promise, change *commitment.Change)
	// KeySpelling is how the performer of such a commitment writes keys now.
	KeySpelling(c *tesselv1.Commitment) uint32
	// AdmitKey says why the subject's site may not choose or look up the key of a new commitment, or returns nil.
	AdmitKey(open kind.Open) *tesselv1.Refusal
	// Internal reports whether only timers and messages may send a command.
	Internal(command string) bool
	// Format is the newest that a step may have.
	Format() uint32
	// OnTractor reports whether the subject's steps are provisional.
	OnTractor() bool
	// Order sorts commitments that are due by their next tries.
	Order(due []*tesselv1.Commitment)
	// EarlierWait is the end of a wait that a promise's destination asked an earlier process for, and that no step has. It is nil if there is none.
	EarlierWait(promise *tesselv1.Promise) *timestamppb.Timestamp
	// RunEnding reports whether a notice that the run ended is yet to be taken.
	RunEnding(run uint64) bool
	// InboxTime is the time by which queued requests expire.
	InboxTime() time.Time
	// SiteTime is the time by which deadlines pass, when the host's clock shows own.
	SiteTime(own time.Time) time.Time
	// Age is the time since a moment of this tractor's, or 0 if that is unknown.
	Age(then *tesselv1.Uptime) time.Duration
	// OutboxFull reports whether steps that send or claim must wait.
	OutboxFull() bool
	// HandlerFailed tells of a handler that failed.
	HandlerFailed(Failure)
	// Deciding comes before a handler runs. It returns nil, or a failure to stand in for one that keeps killing the process.
	Deciding(in *kind.Input, fromInbox bool) *tesselv1.Refusal
}

// Step is a decided entry, with the parts of it that every step has. Its draft reuses
// that memory, with its events and its changes, so what must outlast the next Start is copied.
type Step struct {
	Entry tesselv1.Entry
	// Raw is the encoded entry.
	Raw []byte
	// Command asks the shard to save it.
	Command pb.Command
	// Released holds the commitments that the entry releases, as it leaves them.
	Released []*tesselv1.Commitment

	time     timestamppb.Timestamp
	handled  tesselv1.Handled
	id       tesselv1.RequestID
	oneof    pb.Command_Step
	save     pb.Step
	previous chain.Hash
}

// Draft builds one step at a time: Start, then one input, then Seal. It changes
// the view as it goes, so a draft that is not Empty must be sealed.
type Draft struct {
	making
	newID func() string
	calls *Calls
	// room is where entries of a usual size are encoded.
	room []byte
	// lent is for a step's first handler, and settled for a commitment that no handler is given.
	lent    kind.Room
	settled tesselv1.Commitment
}

// making is the part of a draft that each step begins anew.
type making struct {
	view *View
	host Host
	step Step
	now  time.Time
	// undated is as in Undate.
	undated *tesselv1.Uptime
	veto    *tesselv1.Refusal
	// These are as in Blame, Spare, Skip and BarRetirement.
	blamed, spared Handler
	lost           []Lost
	cannotRetire   *tesselv1.Refusal
	// lastRulings is as in EndWith.
	lastRulings []*tesselv1.OvertakenRuling
	// wasParked says that the step tries an item again.
	wasParked bool
	// trace is as in follow.
	trace *tesselv1.Trace
	// first is the first handler that the step came to.
	first Handler

	// notBefore is from the report, or the end of a run, that the step records.
	notBefore *timestamppb.Timestamp

	// bytes is an upper bound on the entry's size.
	bytes int
	// cancels and releasable hold the commitments that Seal must see to.
	cancels, releasable []string

	in  kind.Input
	out kind.Output
	// These are room for the lists of a step with one commitment.
	oneReleasable [1]string
	oneReleased   [1]*tesselv1.Commitment
	twoChanges    [2]*tesselv1.CommitmentChange
	// opened is the commitment that the step opened last.
	opened *opened
	// handlers counts those that have been tried.
	handlers int
}

// CountCalls must come before Start.
func (d *Draft) CountCalls(calls *Calls) { d.calls = calls }

// Start begins the view's next step.
func (d *Draft) Start(view *View, host Host, now time.Time) {
	if d.newID == nil {
		d.newID, d.room = d.makeID, make([]byte, usualEntryBytes)
	}
	for _, change := range d.step.Entry.Commitments {
		commitment.Recycle(change)
	}
	d.making = making{}
	d.view, d.host, d.now = view, host, now
	d.releasable, d.step.Released = d.oneReleasable[:0], d.oneReleased[:0]
	step := &d.step
	step.time.Seconds, step.time.Nanos = now.Unix(), int32(now.Nanosecond())
	entry := &step.Entry
	entry.Position, entry.Epoch, entry.Run, entry.Time = view.position+1, view.epoch, view.run, &step.time
	if view.begins != nil {
		entry.Begin = &tesselv1.Begin{Host: host.Self(), Takeover: view.begins.Takeover}
	}
}

// Undate follows Start on a tractor whose time may be far behind.
func (d *Draft) Undate(moment *tesselv1.Uptime) {
	if d.undated = moment; d.host.Format() >= commitment.KnowsUptimes {
		d.step.Entry.Undated = moment
	}
}

// makeID needs only one counter for all runs, since the first run has the same id in every shard.
func (d *Draft) makeID() string {
	var run [8]byte
	binary.BigEndian.PutUint64(run[:], d.step.Entry.Run)
	unique := strconv.AppendUint(append(hex.AppendEncode(make([]byte, 0, 40), run[:]), '-'), d.host.NewNumber(), 10)
	return commitment.WithOrigin(string(unique), d.view.subject, d.step.Entry.Position)
}

// NumberOf returns the number in the id of a commitment that a draft has opened.
func NumberOf(id string) (number uint64) {
	_, rest, _ := strings.Cut(id, "-")
	for i := 0; i < len(rest) && '0' <= rest[i] && rest[i] <= '9'; i++ {
		number = 10*number + uint64(rest[i]-'0')
	}
	return number
}

// Step is the step that was last started.
func (d *Draft) Step() *Step { return &d.step }

// Cancels lists the commitments that the step calls off, as far as it has got.
func (d *Draft) Cancels() []string { return d.cancels }

// Empty reports whether the draft has changed no commitment, and plans no change.
func (d *Draft) Empty() bool { return len(d.step.Entry.Commitments)+len(d.cancels) == 0 }

// Seal completes the step and moves the view past it. The view may now be spoiled.
func (d *Draft) Seal() {
	d.cancelUnwanted()
	view, step := d.view, &d.step
	for _, id := range d.releasable {
		d.release(view.owed.get(id))
	}
	if view.marksForms {
		step.Entry.NewForm = view.forms.AddEvents(step.Entry.Events)
	}
	d.encode()
	view.position, view.hash, view.begins = step.Entry.Position, chain.Next(view.hash, step.Raw), nil
}

func (d *Draft) encode() {
	step := &d.step
	size := step.Entry.SizeVT()
	step.Raw = slices.Grow(d.room[:0], size)[:size]
	_, _ = step.Entry.MarshalToSizedBufferVT(step.Raw) // It cannot fail.
	step.previous = d.view.hash
	step.save.Subject, step.save.PreviousHash, step.save.Entry = d.view.subject, step.previous[:], step.Raw
	step.oneof.Step, step.Command.Command = &step.save, &step.oneof
}

// HandOver makes the step the epoch's last.
func (d *Draft) HandOver(to, reason string) {
	d.step.Entry.HandOver = &tesselv1.HandOver{To: to, Reason: reason}
}

// change records one change to a commitment, and returns the commitment after it.
func (d *Draft) change(change *tesselv1.CommitmentChange) *tesselv1.Commitment {
	before := d.view.owed.get(change.Id)
	change.NotBefore = d.notBefore
	if d.host.Self().IsTractor() && d.host.Format() >= commitment.NamesReleases {
		commitment.NameRelease(before, change)
	}
	return d.changeFrom(before, change)
}

// opened is a new commitment, with room for the release that usually comes with it.
type opened struct {
	commitment tesselv1.Commitment
	release    commitment.Room
}

func (d *Draft) changeFrom(before *tesselv1.Commitment, change *tesselv1.CommitmentChange) (c *tesselv1.Commitment) {
	switch d.list(change); {
	case change.GetOpen() != nil:
		d.opened = prefetch.New[opened]()
		c = d.applyTo(&d.opened.commitment, nil, change)
	case change.GetRelease() && d.opened != nil && before == &d.opened.commitment:
		// Nobody has it as it was opened, so it needs no copy.
		return d.applyTo(before, &d.opened.release, change)
	default:
		c = commitment.Fold(before, d.view.subject, change, &d.step.Entry)
	}
	d.view.owed.put(c)
	return c
}

// settleUnseen is changeFrom for a settlement that no handler is told of. The commitment lasts until the next such one.
func (d *Draft) settleUnseen(before *tesselv1.Commitment, change *tesselv1.CommitmentChange) *tesselv1.Commitment {
	d.list(change)
	commitment.CopyRecord(&commitment.Record{Commitment: &d.settled}, &commitment.Record{Commitment: before})
	d.view.owed.put(d.applyTo(&d.settled, nil, change))
	return &d.settled
}

func (d *Draft) list(change *tesselv1.CommitmentChange) {
	entry := &d.step.Entry
	if entry.Commitments == nil {
		entry.Commitments = d.twoChanges[:0]
	}
	entry.Commitments = append(entry.Commitments, change)
}

func (d *Draft) applyTo(c *tesselv1.Commitment, room *commitment.Room, change *tesselv1.CommitmentChange) *tesselv1.Commitment {
	commitment.Apply(&commitment.Record{Commitment: c}, room, d.view.subject, change, &d.step.Entry)
	return c
}
