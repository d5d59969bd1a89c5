//go:build long && linux

package blackbox

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// span is when a call began and ended, on the test's monotonic clock. It only ever decides order.
type span struct{ Start, End time.Duration }

// request is what a caller wants done. Its tag is unique, and is the data of each of its events.
type request struct {
	Tag, Subject, ID string
	Sequence         uint64
	Events           int
	Expected         *uint64
	QueueSeconds     uint32
	Order            *order
	// AwaitMs is how long its receipt waits for its order to be settled.
	AwaitMs uint32
	Letters []office.Letter
	Alarms  []office.Alarm
	Bug     *office.Bug
	// Forbidden says that its sender's role is not enough.
	Forbidden bool
}

// order is a commitment to call a target.
type order struct {
	Target, Key string
	// Fussy makes its outcome handler fail until its deadline.
	Fussy    bool
	Conduct  conduct
	Deadline time.Time
}

type verb string

const (
	send    verb = "send"
	lookUp  verb = "look up"
	misuse  verb = "send other content under the id"
	lastAsk verb = "look up at the end"
)

// attempt is one call about a request. A call with no answer has the status UNKNOWN.
type attempt struct {
	span
	Tag, Via string
	Verb     verb
	Receipt  *pb.Receipt
	// Wait is the least time after which it may be answered with its order unsettled.
	Wait time.Duration
}

// read is one page of a journal, or a description. Only a Fresh one began after Start.
type read struct {
	span
	Subject, Via, Code string
	After, Head        uint64
	Fresh              bool
	Links, Provisional []link
	Withdrawn          bool
	// Stream numbers the FollowJournal call that gave the page, if one did.
	Stream int64
}

type link struct {
	Position uint64
	Hash     string
}

// sight is one look at a commitment, which is nil if it was not found.
type sight struct {
	span
	Subject, ID string
	Commitment  *pb.Commitment
	// ByCrane marks the look that the crane takes while it is being called.
	ByCrane bool
}

// call is one request that reached the crane.
type call struct {
	At                             time.Duration
	Target, Key, Subject, ID, Body string
	Epoch                          uint64
	Acted                          bool
	// Status is 0 if the crane hung up.
	Status int
}

// ruling is one attempt to settle a commitment in doubt. Its reason is unique.
type ruling struct {
	ID, Reason string
	State      pb.CommitmentState
	// Answer is nil unless it was acknowledged.
	Answer  *pb.Decided
	Refusal *pb.Refusal
}

// discard is an attempt to give up a parked letter. Final means that the site said that the letter will never run.
type discard struct {
	Text  string
	Final bool
}

// heldUp is a request that was sent once, through a server that was then cut off for long.
type heldUp struct {
	Tag  string
	Sent time.Time
}

// overtaken is a decision that was sent with its token after a later one had been acknowledged.
type overtaken struct {
	What         string
	Acknowledged bool
}

// stay is a stretch of a journal, from when the last move that was asked for had been carried out until before the next was asked for.
type stay struct {
	At       string
	From, To uint64
	// SameRun says that one run held the subject all the while, and Pin is its pin at the end.
	SameRun bool
	Pin     string
}

// stray is the answer to a lookup of a request's id under another subject.
type stray struct {
	Tag, Subject string
	Receipt      *pb.Receipt
}

// fault is something done to a process or a subject.
type fault struct {
	span
	Kind, Target string
}

// takeover is an acknowledged end of an epoch, and the journal's head just afterwards.
type takeover struct {
	Subject     string
	Epoch, Head uint64
}

// ending is all that the site says of a subject once it has settled.
type ending struct {
	Journal     []*pb.JournalEntry
	Rejected    []*pb.RejectedStep
	Commitments []*pb.Commitment
	Description *pb.Description
}

// record is everything that was seen in one run.
type record struct {
	Requests  map[string]request
	Attempts  []attempt
	Reads     []read
	Rereads   []reread
	Feeds     []*feed
	Sights    []sight
	Calls     []call
	Faults    []fault
	Takeovers []takeover
	Rulings   []ruling
	Discards  []discard
	HeldUp    []heldUp
	Overtaken []overtaken
	Stays     []stay
	Strays    []stray
	// OrderlyStops last from a process's SIGTERM until its exit.
	OrderlyStops []fault
	// Cancels are the commitments that the operator tried to cancel.
	Cancels []string
	// Closed are the keys that the crane has closed.
	Closed []string
	// Unverified has what `tessel journal verify` said of each journal that failed.
	Unverified     []string
	BackupStatuses []backupStatus
	// Damage has the errors in which a server said that it had found some.
	Damage []string
	// Exits are the processes that ended unasked, or badly after SIGTERM.
	Exits   []string
	Endings map[string]ending
	// Listed are the subjects, and ListedCommitments the ids, that the sites list as a whole at the end.
	Listed, ListedCommitments []string
	// Signer is the name that the operator's decisions must bear.
	Signer    string
	ClockSkew time.Duration
	// Restored is set if the site was restored from a backup.
	Restored *restoration
}

// recorder lets many goroutines add to a record.
type recorder struct {
	mu    sync.Mutex
	began time.Time
	record
}

// claimedName is who the operator says that they are. With TLS, their credential outranks it.
const claimedName = "test"

func newRecorder(l *layout) *recorder {
	r := &recorder{began: time.Now(), record: record{Requests: map[string]request{}, Endings: map[string]ending{}, Signer: claimedName, ClockSkew: l.Skew}}
	if l.TLS {
		r.Signer = operator
	}
	return r
}

func (r *recorder) noteRequest(q request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Requests[q.Tag] = q
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

func (r *recorder) since(start time.Duration) span { return span{start, r.now()} }

func note[T any](r *recorder, list *[]T, item T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, item)
}

func (q request) body() string {
	return fmt.Sprintf(`{"tag":%q,"conduct":%q,"fussy":%t}`, q.Tag, q.Order.Conduct, q.Order.Fussy)
}

func (q request) eventData(i int) string { return fmt.Sprintf(`[%q,%d]`, q.Tag, i) }

// copyToDoctor shares only the requests, the feeds and the reads' links with r.
func (r *record) copyToDoctor() *record {
	c := *r
	c.Attempts, c.Reads, c.Sights = slices.Clone(r.Attempts), slices.Clone(r.Reads), slices.Clone(r.Sights)
	c.Calls, c.Faults, c.Takeovers = slices.Clone(r.Calls), slices.Clone(r.Faults), slices.Clone(r.Takeovers)
	c.Rulings = slices.Clone(r.Rulings)
	for i := range c.Attempts {
		c.Attempts[i].Receipt = proto.CloneOf(c.Attempts[i].Receipt)
	}
	c.Endings = map[string]ending{}
	for subject, e := range r.Endings {
		c.Endings[subject] = ending{cloneAll(e.Journal), cloneAll(e.Rejected), cloneAll(e.Commitments), proto.CloneOf(e.Description)}
	}
	return &c
}

func cloneAll[M proto.Message](all []M) []M {
	clones := make([]M, len(all))
	for i, m := range all {
		clones[i] = proto.CloneOf(m)
	}
	return clones
}
