//go:build long && linux

package blackbox

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// doctor forges one wrong thing at a time into a sound record, and requires the rule against it to notice.
func doctor(t *testing.T, first, restored *record) {
	cores := make(chan struct{}, 3)
	for sound, forgeries := range map[*record]map[rule]func(forgery){first: doctorings, restored: restoreDoctorings} {
		applied := judge(sound).applied
		for r := range applied {
			require.True(t, doctorings[r] != nil || forgeries[r] != nil, "%q has not been shown to fail", r)
		}
		for r, forge := range forgeries {
			t.Run(string(r), func(t *testing.T) {
				t.Parallel()
				cores <- struct{}{}
				defer func() { <-cores }()
				f := forgery{t, sound.copyToDoctor()}
				forge(f)
				require.NotEmpty(t, judgeWith(f.record, cmp.Or(applied[r], ^parts(0))).broken[r], "the forgery went unnoticed")
			})
		}
	}
}

type forgery struct {
	t *testing.T
	*record
}

const box, desk = home + "/log/box-0", home + "/" + office.Desk + "/box-1"

func carriedBy(tractor string) string { return (&layout{Office: true}).carriedBy(tractor) }

var doctorings = map[rule]func(forgery){
	"no process fails":                   func(f forgery) { f.Exits = []string{"s1: exit status 2"} },
	"a sound disk is not called damaged": func(f forgery) { f.Damage = []string{"the store is damaged"} },

	"a journal is one chain":          func(f forgery) { f.entry(box, ran).Time.Nanos ^= 1 },
	"one run writes at a time":        func(f forgery) { f.entry(box, func(e *pb.Entry) bool { return e.Begin == nil }).Run++ },
	"a fenced epoch writes no more":   func(f forgery) { f.Takeovers = []takeover{{box, f.entry(box, ran).Epoch, 0}} },
	"an inbox item is taken once":     func(f forgery) { f.Endings[box].Journal[0].Entry.Takes, f.Endings[box].Journal[1].Entry.Takes = 1, 1 },
	"a step is what was sent, whole":  func(f forgery) { e := f.entry(box, ran); e.Events = e.Events[1:] },
	"state is the sum of the journal": func(f forgery) { f.entry(box, ran).Request.Data = []byte(`{"events":99}`) },
	"an expected position decides": func(f forgery) {
		f.entry(box, func(e *pb.Entry) bool { return e.Request.GetRefusal().GetCode() == "wrong_position" }).Request.Refusal = nil
	},

	"a reader can resume":               func(f forgery) { f.Reads[0].Code = "wrong_cursor" },
	"a reader sees no gap or repeat":    func(f forgery) { f.page().After++ },
	"a follower with nothing new waits": func(f forgery) { f.Reads = slices.Repeat([]read{{Stream: 1}}, 100) },
	"what was read stays":               func(f forgery) { p := f.page(); f.Endings[p.Subject].Journal[p.After].Hash[0]++ },
	"a read sees all that was saved before it": func(f forgery) {
		a := f.saved()
		f.Reads = append(f.Reads, read{span: span{a.End + 1, a.End + 2}, Subject: f.Requests[a.Tag].Subject, Head: a.Receipt.Position - 1, Fresh: true})
	},
	"a step follows all that was saved before it": func(f forgery) { f.saved().Start = 1000 * time.Hour },

	"a feed can resume":               func(f forgery) { f.feed(false).Refusal = "wrong_cursor" },
	"a feed has no gap or repeat":     func(f forgery) { p := f.feedPage(); p.Entries = slices.Concat(p.Entries, p.Entries) },
	"a feed gives only what is saved": func(f forgery) { p := f.feedPage(); p.Entries = slices.Clone(p.Entries); p.Entries[0].Checksum++ },
	"a feed that has caught up lacks nothing": func(f forgery) {
		all := f.feed(false)
		all.Pages = all.Pages[len(all.Pages)-1:]
		all.Pages[0].Entries = nil
	},
	"a feed from now starts now": func(f forgery) { f.feed(true).Pages[0].Start = 1000 * time.Hour },

	"old entries can be read": func(f forgery) { r := anyOf(f, f.Rereads); r.Entries = nil; f.Rereads = []reread{r} },
	"old entries read the same": func(f forgery) {
		r := anyOf(f, f.Rereads)
		f.at(r.Subject, r.After+1).Time.Nanos ^= 1
	},
	"every journal verifies":     func(f forgery) { f.Unverified = []string{"position 7 does not follow"} },
	"a stale backup is reported": func(f forgery) { f.BackupStatuses = []backupStatus{{span: span{time.Minute, time.Minute}}} },

	"a receipt that waited has a settlement for each commitment": func(f forgery) { f.awaited().Receipt.Settlements = nil },
	"a settlement in a receipt is the journal's":                 func(f forgery) { f.awaited().Receipt.Settlements[0].State = pb.CommitmentState_CANCELLED },
	"a wait ends only with a settlement or at its bound": func(f forgery) {
		a := f.awaited()
		a.Wait, a.End, a.Receipt.Settlements[0].State = time.Second, a.Start, pb.CommitmentState_OPEN
		f.OrderlyStops = []fault{{a.span, "SIGTERM", "another server"}}
	},

	"a request is handled once": func(f forgery) {
		first := f.entry(box, ran)
		again := f.entry(box, func(e *pb.Entry) bool { return ran(e) && e != first })
		again.Request, again.Events, again.Takes = first.Request, first.Events, 0
	},
	"a refused attempt does not run": func(f forgery) {
		tag := f.saved().Tag
		for i := range f.Attempts {
			if f.Attempts[i].Tag == tag {
				f.Attempts[i].Receipt = failure(&pb.Refusal{Code: "moving", Reason: "forged", RetryAfterMs: 5})
			}
		}
	},
	"every answer has a status, and a refusal a reason": func(f forgery) { f.saved().Receipt = failure(&pb.Refusal{Code: "moving"}) },
	"other content under an id is refused":              func(f forgery) { f.saved().Verb = misuse },
	"a saved step is in the journal as acknowledged":    func(f forgery) { f.lose(f.saved()) },
	"a queued request is handled":                       func(f forgery) { a := f.saved(); f.lose(a); a.Receipt.Status = pb.Status_QUEUED },
	"an id is remembered":                               func(f forgery) { a := f.saved(); a.Verb, a.Receipt = lastAsk, refused("not_found") },
	"a final refusal is final":                          func(f forgery) { f.saved().Receipt = refused("invalid") },
	"a request does not expire early":                   func(f forgery) { a := f.saved(); a.End, a.Receipt = a.Start, refused("expired") },

	"a commitment changes only as allowed": func(f forgery) {
		e := f.entry(box, settles)
		e.Commitments = append(e.Commitments, e.Commitments[0])
	},
	"an action runs at most once for each key":     func(f forgery) { f.Calls = append(f.Calls, *f.call(office.Crane, done)) },
	"an action is that of a saved release":         func(f forgery) { f.Calls[0].Epoch += 1000 },
	"a settlement is what the crane did":           func(f forgery) { f.Calls = nil },
	"a commitment is listed as its journal has it": func(f forgery) { f.fulfilled().State = pb.CommitmentState_OPEN },
	"a subject knows what it owes":                 func(f forgery) { f.Endings[box].Description.OwesCount++ },
	"no commitment vanishes":                       func(f forgery) { e := f.Endings[box]; e.Commitments = e.Commitments[1:]; f.Endings[box] = e },
	"nothing is given up unasked": func(f forgery) {
		turnedAway := f.call(office.Hoist, tryLater)
		f.Cancels = nil
		*f.settlementOf(turnedAway.Subject, turnedAway.ID) = pb.Settlement{State: pb.CommitmentState_CANCELLED, Basis: pb.Basis_REPORT}
		f.Calls = []call{*turnedAway}
	},
	"what is owed is done, with no person": func(f forgery) {
		f.Calls = slices.DeleteFunc(f.Calls, func(c call) bool { return c.Acted && strings.Contains(c.Key, "/c/"+c.ID+".") })
	},
	"a fresh key needs proof":                  func(f forgery) { f.Closed = nil },
	"a commitment says why it has not started": func(f forgery) { f.Sights = []sight{{ID: f.fulfilled().Id, Commitment: waiting}} },
	"an acknowledged ruling settles": func(f forgery) {
		f.Rulings = []ruling{{ID: f.fulfilled().Id, State: pb.CommitmentState_CANCELLED, Answer: &pb.Decided{Commitment: waiting, Pending: true}}}
	},
	"a second ruling is refused": func(f forgery) {
		second := find(f, f.Rulings, func(r ruling) bool { return strings.Contains(r.Refusal.GetReason(), "has ruled") })
		second.Answer = &pb.Decided{Commitment: waiting, Pending: true}
		f.Rulings = append(f.Rulings, *second)
	},
	"a decision that was overtaken is refused": func(f forgery) { f.Overtaken = []overtaken{{anyOf(f, f.Overtaken).What, true}} },
	"the later decision stands": func(f forgery) {
		e := f.Endings[wanderer].Journal[find(f, f.Stays, func(s stay) bool { return s.To > s.From }).From].Entry
		e.HandOver, e.Takes = &pb.HandOver{To: "the first choice"}, 1
	},
	"a request that was held up does not run late": func(f forgery) {
		h, e := anyOf(f, f.HeldUp), f.entry(box, ran)
		e.Request.Id, e.Events, e.Time = &pb.RequestID{Name: h.Tag}, nil, timestamppb.New(h.Sent.Add(longCut))
	},
	"a lookup answers only for its subject": func(f forgery) { f.Strays = []stray{{Tag: anyOf(f, f.Strays).Tag, Receipt: f.saved().Receipt}} },
	"a settlement is for good": func(f forgery) {
		c := f.fulfilled()
		f.Sights = []sight{{span: span{1, 2}, ID: c.Id, Commitment: c}, {span: span{3, 4}, ID: c.Id, Commitment: waiting}}
	},
	"a release is saved before its action starts": func(f forgery) {
		f.Sights = []sight{{ID: f.fulfilled().Id, Commitment: waiting, ByCrane: true}}
	},
	"a ruling bears its maker's name":        func(f forgery) { s := f.settlement(); s.Basis, s.By = pb.Basis_RULING, claimedName },
	"a site's listings have everything once": func(f forgery) { f.ListedCommitments = f.ListedCommitments[1:] },
	"a caller without the role changes nothing": func(f forgery) {
		find(f, f.Attempts, func(a attempt) bool { return f.Requests[a.Tag].Forbidden && a.Verb == send }).Receipt = &pb.Receipt{Status: pb.Status_QUEUED}
	},

	"messages are applied once and in order":   func(f forgery) { e := f.having(office.Heard); e.Events = append(e.Events, e.Events...) },
	"no message is lost":                       func(f forgery) { f.having(office.Heard).Events = nil },
	"only a timer that is set fires, and once": func(f forgery) { e := f.having(office.Rang); e.Events = append(e.Events, e.Events...) },
	"a timer does not fire early": func(f forgery) {
		f.having(office.Rang).Events[0].Data = bytes.Replace(f.having(office.Rang).Events[0].Data, []byte(`"At":"2`), []byte(`"At":"1`), 1)
	},
	"no timer is lost": func(f forgery) {
		e := f.Endings[desk]
		e.Journal = e.Journal[:f.having(office.Rang).Position-1]
		f.Endings[desk] = e
	},
	"a handler hears of each outcome once": func(f forgery) { f.having(office.Settled).Events = nil },
	"a handler that fails uses nothing up": func(f forgery) {
		e := f.entry(desk, func(e *pb.Entry) bool { return parks(e) && e.Parked.Request == nil })
		e.Cause, e.Request, e.Parked = e.Parked.Cause, &pb.Handled{Refusal: e.Parked.Failure}, nil
	},
	"a handler that fails decides nothing": func(f forgery) { f.entry(desk, parks).Events = f.having(office.Rang).Events },
	"what was discarded never runs": func(f forgery) {
		f.Discards = []discard{{eventsOf[office.Hearing](f.having(office.Heard), office.Heard)[0].Text, true}}
	},

	"a rejected step is never merged": func(f forgery) { f.reject(rough) },
	"cuts and docking reject nothing": func(f forgery) { f.reject(gentle) },
	"cuts and docking put nothing in doubt": func(f forgery) {
		for _, link := range f.Endings[carriedBy(gentle)].Journal {
			for _, change := range link.Entry.Commitments {
				if change.GetSettle() != nil {
					change.Change = &pb.CommitmentChange_Doubt{Doubt: "forged"}
				}
			}
		}
	},
	"a provisional step is saved or listed as rejected": func(f forgery) {
		f.lose(find(f, f.Attempts, func(a attempt) bool { return a.Via == gentle && a.Receipt.Status == pb.Status_PROVISIONAL }))
	},
	"a verdict of rejected is true": func(f forgery) {
		a := *f.saved()
		a.Receipt.Status = pb.Status_REJECTED
		f.Attempts = []attempt{a}
	},
	"a provisional entry is confirmed or withdrawn": func(f forgery) {
		f.Reads = []read{{Stream: 1, Provisional: []link{{1, "a"}}}, {Stream: 1, Links: []link{{1, "b"}}}}
	},
}

var restoreDoctorings = map[rule]func(forgery){
	"epochs rise through a restore": func(f forgery) { f.Endings[box].Journal[1].Hash[0]++ },
	"a cursor past the backup is refused": func(f forgery) {
		f.Restored = &restoration{Earlier: f.Restored.Earlier, LateCursors: map[string]string{box: "invalid"}}
	},
	"a new request is no echo": func(f forgery) {
		a := f.saved()
		a.Start, f.Endings[f.Requests[a.Tag].Subject].Journal[a.Receipt.Position-1].Entry.EchoMs = 1000*time.Hour, 1
	},
	"a tractor gives no receipt from the lost history": func(f forgery) {
		lost := *find(f, f.Attempts, func(a attempt) bool { return a.Via == gentle })
		lost.Start, lost.Receipt = 1000*time.Hour, &pb.Receipt{Status: pb.Status_PROVISIONAL, Position: 1 << 40, Epoch: 1}
		f.Attempts = append(f.Attempts, lost)
	},
	"a restore keeps all from before the time that it gives": func(f forgery) {
		f.restoration().SavedBefore = map[string]uint64{box: uint64(len(f.Restored.Earlier[box].Journal))}
	},
	"a restore counts its entries":       func(f forgery) { f.restoration().Entries = 1 },
	"a restore counts what it lost":      func(f forgery) { r := f.restoration(); r.KnownLater = r.Entries + r.Lost + 1 },
	"a backup is as new as was promised": func(f forgery) { r := f.restoration(); r.Taken = r.Promised - 1 },
	"a dated retry does not run after a restore": func(f forgery) {
		lost := *find(f, f.Restored.DatedRetries, func(s stray) bool { return s.Receipt.Status == pb.Status_REFUSED })
		lost.Receipt = &pb.Receipt{Status: pb.Status_SAVED, Position: uint64(len(f.Endings[lost.Subject].Journal))}
		f.restoration().DatedRetries = []stray{lost}
	},
	"a restored site is sent again what it forgot": func(f forgery) {
		f.entry(desk, func(e *pb.Entry) bool {
			return e.EchoMs > 0 && f.resent(route{e.Cause.GetFrom(), desk}) && len(eventsOf[office.Hearing](e, office.Heard)) > 0
		}).Events = nil
	},
	"a restored site starts only new work": func(f forgery) { f.call(office.Ledger, done).At = 1000 * time.Hour },
	"harmless work starts again after a restore": func(f forgery) {
		e := f.entry(box, ran)
		e.Commitments = []*pb.CommitmentChange{{Id: "forged", Change: &pb.CommitmentChange_Open{Open: &pb.Promise{Action: office.Sensor}}}}
	},
	"a restored site settles truthfully": func(f forgery) { f.Calls = nil },
}

var waiting = &pb.Commitment{State: pb.CommitmentState_OPEN}

func refused(code string) *pb.Receipt { return failure(&pb.Refusal{Code: code, Reason: "forged"}) }

func find[T any](f forgery, all []T, suits func(T) bool) *T {
	i := slices.IndexFunc(all, suits)
	require.NotEqual(f.t, -1, i, "the run was too short to have a %T that suits a forgery", *new(T))
	return &all[i]
}

func anyOf[T any](f forgery, all []T) T { return *find(f, all, func(T) bool { return true }) }

func (f forgery) call(target string, status int) *call {
	return find(f, f.Calls, func(c call) bool {
		return c.Target == target && c.Status == status && !strings.Contains(c.Body, string(jam))
	})
}

func (f forgery) settlementOf(subject, id string) (found *pb.Settlement) {
	f.entry(subject, func(e *pb.Entry) bool {
		for _, change := range e.Commitments {
			if change.Id == id && change.GetSettle() != nil {
				found = change.GetSettle()
			}
		}
		return found != nil
	})
	return found
}

func parks(e *pb.Entry) bool { return e.Parked.GetFailure().GetCode() == handlerFailed }

func (f forgery) entry(subject string, suits func(*pb.Entry) bool) *pb.Entry {
	return (*find(f, f.Endings[subject].Journal, func(e *pb.JournalEntry) bool { return suits(e.Entry) })).Entry
}

func settles(e *pb.Entry) bool { return len(e.Commitments) > 0 && e.Commitments[0].GetSettle() != nil }

func (f forgery) settlement() *pb.Settlement { return f.entry(box, settles).Commitments[0].GetSettle() }

// having is a desk's first entry with an event of that type.
func (f forgery) having(eventType string) *pb.Entry {
	return f.entry(desk, func(e *pb.Entry) bool { return len(e.Events) > 0 && e.Events[0].Type == eventType })
}

// saved is a request's first attempt, which was saved.
func (f forgery) saved() *attempt {
	tried := map[string]int{}
	return find(f, f.Attempts, func(a attempt) bool {
		tried[a.Tag]++
		return tried[a.Tag] == 1 && a.Receipt.Status == pb.Status_SAVED
	})
}

// awaited is an attempt whose receipt says that its order was fulfilled.
func (f forgery) awaited() *attempt {
	return find(f, f.Attempts, func(a attempt) bool {
		return len(a.Receipt.Settlements) > 0 && a.Receipt.Settlements[0].State == pb.CommitmentState_FULFILLED
	})
}

// restoration gives the record a copy of its own, which may be changed.
func (f forgery) restoration() *restoration {
	f.Restored = new(*f.Restored)
	return f.Restored
}

func (f forgery) at(subject string, position uint64) *pb.Entry {
	return f.Endings[subject].Journal[position-1].Entry
}

func (f forgery) page() *read {
	return find(f, f.Reads, func(r read) bool { return len(r.Links) > 0 })
}

// feed leaves one feed in the record, as a copy whose pages may be changed.
func (f forgery) feed(fromNow bool) *feed {
	one := **find(f, f.Feeds, func(one *feed) bool { return one.FromNow == fromNow })
	one.Pages, f.Feeds = slices.Clone(one.Pages), []*feed{&one}
	return &one
}

func (f forgery) feedPage() *feedPage {
	return find(f, f.feed(false).Pages, func(p feedPage) bool { return len(p.Entries) > 0 })
}

func (f forgery) fulfilled() *pb.Commitment {
	return *find(f, f.Endings[box].Commitments, func(c *pb.Commitment) bool {
		return c.State == pb.CommitmentState_FULFILLED && c.Promise.Action == office.Crane
	})
}

// lose cuts a journal short, just before an attempt's step.
func (f forgery) lose(a *attempt) {
	subject := f.Requests[a.Tag].Subject
	e := f.Endings[subject]
	e.Journal = e.Journal[:a.Receipt.Position-1]
	f.Endings[subject] = e
}

func (f forgery) reject(tractor string) {
	e := f.Endings[carriedBy(tractor)]
	e.Rejected = append(e.Rejected, &pb.RejectedStep{Entry: e.Journal[0].Entry, Hash: e.Journal[0].Hash})
	f.Endings[carriedBy(tractor)] = e
}
