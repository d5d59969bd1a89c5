package shardtest

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

const (
	tractor        = "tractor"
	tractorSubject = "site/tractor/t"
)

var subjects = []string{"site/job/a", "site/job/a/b", tractorSubject}

// hostOf gives every fourth run to the tractor.
func hostOf(run uint64) *tesselv1.Host {
	if run%4 == 0 {
		return &tesselv1.Host{Name: tractor, Class: tesselv1.HostClass_TRACTOR, Boot: run, LeaseMs: 60_000}
	}
	return &tesselv1.Host{Name: fmt.Sprint("server", run%4), Class: tesselv1.HostClass_SERVER, Boot: run, LeaseMs: 500}
}

func pick[T any](w *World, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func (w *World) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *World) fresh(prefix string) string {
	w.names++
	return fmt.Sprint(prefix, w.names)
}

// nextEntry starts the entry that may follow an image, under a new epoch if the subject is vacant.
func (w *World) nextEntry(image *pb.Image) *tesselv1.Entry {
	now := image.Authority
	entry := &tesselv1.Entry{Position: image.Position + 1, Epoch: now.Epoch, Run: now.Holder.GetId()}
	reboot := now.Holder.GetHost().GetName() == tractor && w.oneIn(10)
	if now.Holder != nil && !reboot {
		return entry
	}
	// Old runs come back, so that some hold several subjects, and releases from several epochs.
	entry.Run = uint64(max(1, w.lastRun-6))
	for {
		host := hostOf(entry.Run)
		wanted := host.Name == now.PinnedTo || now.PinnedTo == "" && host.Name != tractor
		if reboot {
			wanted = host.Name == tractor && entry.Run > now.Holder.Id
		}
		if wanted && !w.model.ended[entry.Run] && !w.oneIn(3) {
			break
		}
		entry.Run++
	}
	w.lastRun = max(w.lastRun, int(entry.Run))
	entry.Epoch, entry.Begin = now.Epoch+1, &tesselv1.Begin{Host: hostOf(entry.Run)}
	return entry
}

func (w *World) somePin(subject string) string {
	if subject == tractorSubject {
		return pick(w, "", tractor, tractor)
	}
	return pick(w, "", "", "server1")
}

// honestStep keeps every rule, so the shard must accept it.
func (w *World) honestStep(subject string, image *pb.Image) *pb.Command {
	entry := w.nextEntry(image)
	switch items := image.Inbox.Items; {
	case entry.Begin != nil:
	case len(items) > 0 && !w.oneIn(4):
		w.take(subject, image, entry, items[0])
	case w.oneIn(10):
		entry.HandOver = &tesselv1.HandOver{To: w.somePin(subject)}
	case len(image.Commitments) > 0 && w.oneIn(2):
		w.advance(subject, entry, pick(w, image.Commitments...))
	default:
		entry.Request = &tesselv1.Handled{Id: &tesselv1.RequestID{Name: w.fresh("request")}}
		w.decide(subject, entry)
	}
	return Step(subject, image.Hash, entry)
}

func (w *World) soon() *timestamppb.Timestamp {
	return pick(w, nil, timestamppb.New(time.UnixMilli(int64(w.clock)+w.random.Int64N(3000))))
}

func (w *World) decide(subject string, entry *tesselv1.Entry) {
	entry.Events = []*tesselv1.Event{{Type: "happened", Data: []byte(w.fresh("event"))}}
	if w.oneIn(2) {
		id, key := w.fresh("c"), pick(w, "", "", fmt.Sprint("key", w.names/40))
		if w.names%4 != 0 { // The rest are as from a host of version 4.
			id = commitment.WithOrigin(id, subject, entry.Position)
		}
		entry.Commitments = []*Change{Open(id, &tesselv1.Promise{Action: "act", Key: key, Deadline: w.soon()})}
		if key == "" && w.oneIn(2) {
			entry.Commitments = append(entry.Commitments, Release(id))
		}
	}
	for range w.random.IntN(4) - 1 {
		entry.Messages = append(entry.Messages, &tesselv1.Message{To: pick(w, subjects...), Command: "do", Data: []byte(w.fresh("message"))})
	}
	if w.oneIn(3) {
		entry.Timers = []*tesselv1.Timer{{Name: pick(w, "x", "y"), Due: w.soon(), Command: "do"}}
	}
}

func (w *World) advance(subject string, entry *tesselv1.Entry, c *tesselv1.Commitment) {
	var change *Change
	switch {
	case c.State == inDoubt:
		change = Settle(c.Id, pick(w, fulfilled, cancelled), tesselv1.Basis_LOOKUP)
	case c.Release == nil && (c.AwaitingKey || w.oneIn(5)):
		change = Settle(c.Id, cancelled, tesselv1.Basis_UNSTARTED)
	case c.Release == nil:
		change = Release(c.Id)
	case c.Release.Run == entry.Run && w.model.subjects[subject].find(c.Id).state == open:
		change = pick(w, HandBack(c.Id), Doubt(c.Id), Settle(c.Id, fulfilled, tesselv1.Basis_REPORT))
	default:
		return
	}
	entry.Commitments = append(entry.Commitments, change)
}

func (w *World) take(subject string, image *pb.Image, entry *tesselv1.Entry, item *tesselv1.InboxItem) {
	entry.Takes = item.Sequence
	if ruling := item.GetOvertakenRuling(); ruling != nil {
		entry.OvertakenRulings = append(entry.OvertakenRulings, ruling)
	}
	if queued := item.GetRequest(); queued != nil {
		entry.Request = &tesselv1.Handled{Id: queued.Id, Digest: chain.Digest(subject, queued.Command, queued.Data)}
		if w.model.handled[requestKey(subject, queued.Id)] {
			// A tractor ran it while this copy waited.
			entry.Request.Refusal = &tesselv1.Refusal{Code: "wrong_state", Reason: "it has been answered"}
		}
	}
	for _, c := range image.Commitments {
		if change := react(item, c, w.model.subjects[subject].find(c.Id).state); change != nil {
			entry.Commitments = append(entry.Commitments, change)
		}
	}
}

// react returns what an inbox item asks of a commitment, which shows as public.
func react(item *tesselv1.InboxItem, c *tesselv1.Commitment, public tesselv1.CommitmentState) *Change {
	report, id := item.GetReport(), c.Id
	reported := report.GetCommitment() == id && report.Release.Position == c.Release.GetPosition()
	switch {
	case item.GetOverdue() == id && !c.Overdue:
		return Overdue(id)
	case item.GetCancel().GetCommitment() == id:
		return CancelRequested(id)
	case item.GetVerdict().GetCommitment() == id && item.GetVerdict().Granted:
		return Grant(id)
	case item.GetRuling().GetCommitment() == id && c.State == inDoubt:
		return Settle(id, item.GetRuling().Settlement.State, tesselv1.Basis_RULING)
	case reported && report.GetUnstarted() && public == open:
		return HandBack(id)
	case reported && report.GetUnstarted(), item.GetVerdict().GetCommitment() == id:
		return Settle(id, cancelled, tesselv1.Basis_UNSTARTED)
	case reported && report.GetSettled() != nil:
		return Settle(id, report.GetSettled().State, tesselv1.Basis_REPORT)
	case c.State == open && (reported || c.Release != nil && item.GetRunEnded().GetRun() == c.Release.Run):
		return Doubt(id)
	default:
		return nil
	}
}

// faultyStep is written at random, and mostly with a holder's authority.
func (w *World) faultyStep(subject string, image *pb.Image) *pb.Command {
	entry, previous := w.nextEntry(image), slices.Clone(image.Hash)
	switch w.random.IntN(16) {
	case 0:
		entry.Run = uint64(1+w.random.IntN(w.lastRun+1)) | 1
	case 1:
		entry.Epoch += pick(w, 1, ^uint64(0))
	case 2:
		entry.Position += pick(w, 1, ^uint64(0))
	case 3:
		previous[0]++
	case 4:
		entry.Epoch, entry.Run = image.Authority.Epoch+1, uint64(w.lastRun+1)|1
		entry.Begin = &tesselv1.Begin{Host: hostOf(entry.Run)}
	case 5, 6, 7:
		entry.Request = &tesselv1.Handled{Id: w.someRequest()}
	}
	if entry.Begin != nil {
		entry.Begin.Host = hostOf(entry.Run)
	}
	if items := image.Inbox.Items; len(items) > 0 && w.oneIn(2) {
		entry.Takes = pick(w, items...).Sequence + pick[uint64](w, 0, 0, 0, 1)
	}
	for range w.random.IntN(3) {
		id, state, basis := w.someCommitment(subject), pick(w, fulfilled, cancelled), tesselv1.Basis(w.random.IntN(5))
		entry.Commitments = append(entry.Commitments, pick(w, Open(id, &tesselv1.Promise{}), Grant(id), Release(id), HandBack(id),
			Doubt(id), Overdue(id), Settle(id, state, basis), Settle(id, state, basis), Contradict(id, state, basis)))
	}
	return Step(subject, previous, entry)
}

// someRequest draws from few ids, so that they collide.
func (w *World) someRequest() *tesselv1.RequestID {
	return &tesselv1.RequestID{Name: pick(w, "p", "q"), Sequence: pick(w, 0, uint64(w.names/20+w.random.IntN(3)))}
}

// someCommitment draws one of a subject's newest commitments.
func (w *World) someCommitment(subject string) string {
	all := w.model.subjects[subject].commitments
	if len(all) == 0 {
		return w.fresh("c")
	}
	return pick(w, all[max(0, len(all)-5):]...).id
}
