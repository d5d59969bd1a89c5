// Package demo shows a commitment outliving a crash, on real processes, and
// checks each thing that it says.
package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/crane"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/render"
)

const (
	tractor = devcluster.Site + "/log/tractor-17"
	order   = `{"container":"K-4471","crane":14}`
	// patience bounds each wait. No step depends on how long another takes.
	patience = time.Minute
	pollGap  = 10 * time.Millisecond
)

type demo struct {
	out     io.Writer
	crane   *crane.Crane
	cluster *devcluster.Cluster
	client  *client.Client
	// failed is the first check that did not hold.
	failed error

	receipt    *tesselv1.Receipt
	commitment *tesselv1.Commitment
	journal    []*tesselv1.JournalEntry // as last read
	// caller called the crane. It is the victim, unless a failover came first.
	caller, victim *devcluster.Server
}

// Run tells the story on out and cleans up. It returns nil only if every check held.
func Run(ctx context.Context, out io.Writer) (err error) {
	d := &demo{out: out}
	d.say("A subject is a participant whose journal and obligations outlive the machine it runs on.")
	d.say("This demo crashes a tractor's subject at the worst moment. Each line marked ok is checked as it runs.")
	d.step("1. Start three servers, each a process of its own, and a stand-in crane.")
	if d.crane, err = crane.Start(); err != nil {
		return err
	}
	defer d.crane.Close()
	if d.cluster, err = devcluster.Start(ctx, devcluster.Options{Targets: d.crane.Targets(), Adjust: devcluster.WithoutBackup}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	if d.client, err = client.New(d.cluster.Addresses()); err != nil {
		return err
	}
	defer d.client.Close()
	for _, s := range d.cluster.Servers {
		d.say("   %s is process %d, at %s", s.Name, s.PID(), s.API)
	}

	for _, step := range []func(context.Context) error{d.assign, d.crash, d.recover, d.settle, d.retry, d.drive} {
		if err := errors.Join(step(ctx), d.failed); err != nil {
			return err
		}
	}
	d.step("A server died and a tractor dropped off, and each commitment was kept, once. To try it yourself: tessel dev")
	return nil
}

func (d *demo) send(ctx context.Context) (*tesselv1.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	data := fmt.Sprintf(`{"events":[{"type":"assigned","data":%s}],"commitments":[{"target":%q,"data":%[1]s}]}`, order, crane.TargetName)
	return d.client.Send(ctx, &tesselv1.SendRequest{Subject: tractor, Command: "append", Data: []byte(data), RequestId: "job-88"})
}

func (d *demo) assign(ctx context.Context) (err error) {
	d.step(`2. Tell %s: "move container K-4471 to crane 14".`, tractor)
	d.crane.Hold()
	if d.receipt, err = d.send(ctx); err != nil {
		return err
	}
	if !d.check(d.receipt.Status == tesselv1.Status_SAVED && len(d.receipt.Commitments) == 1, "the order is saved, with a commitment to call the crane") {
		return nil
	}
	if err := await(ctx, "the crane's call", func() (bool, error) { return d.calls() > 0, nil }); err != nil {
		return err
	}
	if err := d.read(ctx); err != nil {
		return err
	}
	want, claim := tesselv1.CommitmentState_OPEN, "the crane has the call but has not answered, so the commitment is open"
	if d.journal[len(d.journal)-1].Entry.Epoch > d.commitment.Release.GetEpoch() && d.commitment.State != want {
		want, claim = tesselv1.CommitmentState_IN_DOUBT, "the crane has the call, but this machine is so busy that the subject has failed over already, so the commitment is in doubt"
	}
	d.check(d.commitment.State == want && d.commitment.Release != nil, "%s", claim)
	return nil
}

func (d *demo) crash(context.Context) error {
	d.step("3. Kill the subject's server in the middle of the hand-off.")
	for _, e := range d.journal {
		if e.Entry.Begin != nil {
			d.victim = d.cluster.Server(e.Entry.Begin.Host.GetName())
		}
		if e.Entry.Epoch == d.commitment.Release.Epoch {
			d.caller = d.victim
		}
	}
	if d.victim == nil {
		return errors.New("the journal names no server for the subject's last epoch")
	}
	d.victim.Kill()
	d.check(!d.victim.Running(), "%s is dead (kill -9 %d), and the crane's answer can never reach it", d.victim.Name, d.victim.PID())
	return nil
}

func (d *demo) recover(ctx context.Context) error {
	d.step("4. Ask the two other servers who the subject is, what it did and what it owes.")
	var now *tesselv1.Description
	err := await(ctx, "a takeover", func() (_ bool, err error) {
		now, err = paging.Call(ctx, patience, d.client.API().Describe, &tesselv1.DescribeRequest{Subject: tractor})
		return now.GetHolder() != nil && now.Holder.Name != d.victim.Name, err
	})
	if err != nil {
		return err
	}
	before, epoch := d.journal, d.journal[len(d.journal)-1].Entry.Epoch
	d.check(now.Epoch > epoch, "who:  it now runs on %s under epoch %d, which shuts out %s and its epoch %d", now.Holder.Name, now.Epoch, d.victim.Name, epoch)
	if err := d.read(ctx); err != nil {
		return err
	}
	sameHash := func(a, b *tesselv1.JournalEntry) bool { return bytes.Equal(a.Hash, b.Hash) }
	d.check(len(d.journal) > len(before) && slices.EqualFunc(before, d.journal[:len(before)], sameHash) && d.journal[len(d.journal)-1].Entry.Epoch > epoch,
		"did:  its journal is whole: unchanged from before the crash, and the hash chain adds up")
	d.check(d.commitment.State == tesselv1.CommitmentState_IN_DOUBT, "owes: the commitment is in doubt")
	d.say("   No server knows whether the container moved. Calling again might move it twice, so Tessel only asks.")
	return nil
}

func (d *demo) settle(ctx context.Context) error {
	d.step("5. Let the crane, silent until now, say what happened.")
	d.crane.Release()
	err := await(ctx, "a settlement", func() (bool, error) {
		err := d.read(ctx)
		return d.commitment.GetState().Settled(), err
	})
	if err != nil {
		return err
	}
	basis := d.commitment.Settlement.GetBasis()
	d.check(d.commitment.State == tesselv1.CommitmentState_FULFILLED && (basis == tesselv1.Basis_LOOKUP || basis == tesselv1.Basis_REPORT && d.caller != d.victim),
		"the commitment is fulfilled, on the crane's evidence")
	return nil
}

func (d *demo) retry(ctx context.Context) error {
	d.step("6. Send the same order again, as an anxious caller would.")
	again, err := d.send(ctx)
	if err != nil {
		return err
	}
	d.check(again.Position == d.receipt.Position && slices.Equal(again.Commitments, d.receipt.Commitments), "it gets the first answer, and nothing new is owed")
	d.check(d.calls() == 1 && d.crane.Records()[d.commitment.IdempotencyKey].Moved, "the crane was called exactly once")
	if err := d.read(ctx); err != nil {
		return err
	}
	d.step("The journal tells the whole story:")
	for _, e := range d.journal {
		head := fmt.Sprintf("   #%d epoch %d  ", e.Entry.Position, e.Entry.Epoch)
		d.say("%s%s", head, strings.Join(render.Facts(e.Entry), "\n"+strings.Repeat(" ", len(head))))
	}
	return nil
}

// read fetches the commitment and then the journal, whose chain it verifies.
func (d *demo) read(ctx context.Context) (err error) {
	api := d.client.API()
	d.commitment, err = paging.Call(ctx, patience, api.GetCommitment, &tesselv1.GetCommitmentRequest{Subject: tractor, Id: d.receipt.Commitments[0]})
	if err == nil {
		d.journal, err = paging.Reader{API: api, Timeout: patience}.VerifiedJournal(ctx, tractor)
	}
	return err
}

func (d *demo) calls() (calls int) {
	for _, record := range d.crane.Records() {
		calls += record.Calls
	}
	return calls
}

func (d *demo) say(format string, args ...any)  { fmt.Fprintf(d.out, format+"\n", args...) }
func (d *demo) step(format string, args ...any) { d.say("\n"+format, args...) }

func (d *demo) check(holds bool, format string, args ...any) bool {
	claim := fmt.Sprintf(format, args...)
	if holds {
		d.say("   ok  %s", claim)
	} else {
		d.say("   NOT TRUE  %s", claim)
		d.failed = errors.Join(d.failed, fmt.Errorf("a check failed: %s", claim))
	}
	return holds
}

func await(ctx context.Context, what string, happened func() (bool, error)) error {
	giveUp := time.After(patience)
	for {
		if yes, err := happened(); yes || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-giveUp:
			return fmt.Errorf("waited %v in vain for %s", patience, what)
		case <-time.After(pollGap):
		}
	}
}
