package errand

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const (
	retired = "retired"
	// afterwards is the text of the request that is sent once the errand is known to have retired.
	afterwards = "afterwards"
)

func (r *record) judge() error {
	if last := slices.IndexFunc(r.journal, func(e *tesselv1.Entry) bool { return e.Retires != nil }); last+1 != len(r.journal) {
		return fmt.Errorf("it retired at entry %d of %d", last+1, len(r.journal))
	}
	var parked []uint64
	for _, p := range r.parked {
		if message := p.Item.GetMessage(); message != nil {
			parked = append(parked, message.Position)
		}
	}
	err := errors.Join(judgeMessages(r.courierJournal, r.journal, parked), judgeMessages(r.journal, r.courierJournal, nil))
	for text, receipts := range r.answers {
		err = errors.Join(err, r.judgeRequest(text, receipts))
	}
	return err
}

// judgeMessages demands that a sender's first messages were applied, in order, and all its others parked. An entry sends one at most.
func judgeMessages(sender, receiver []*tesselv1.Entry, parked []uint64) error {
	var sent, applied []uint64
	for _, e := range sender {
		if len(e.Messages) > 0 && e.Messages[0].Question == nil && e.Messages[0].Answer == nil {
			sent = append(sent, e.Position)
		}
	}
	for _, e := range receiver {
		if e.Cause.GetFrom() != "" && e.Cause.Question == nil {
			applied = append(applied, e.Cause.FromPosition)
		}
	}
	if slices.Sort(parked); !slices.Equal(sent, slices.Concat(applied, parked)) {
		return fmt.Errorf("entries %v sent messages; those of %v were applied, and those of %v parked", sent, applied, parked)
	}
	return nil
}

// judgeRequest demands that every receipt names the one entry that answers the request, or else says retired and there is none.
func (r *record) judgeRequest(text string, receipts []*tesselv1.Receipt) error {
	encoded, _ := json.Marshal(text)
	var answeredAt []uint64
	for _, e := range r.journal {
		if e.Request.GetId().GetName() == text || len(e.Events) > 0 && string(e.Events[0].Data) == string(encoded) {
			answeredAt = append(answeredAt, e.Position)
		}
	}
	for _, receipt := range receipts {
		right := slices.Equal(answeredAt, []uint64{receipt.Position}) && text != afterwards
		if receipt.Refusal.GetCode() == retired {
			right = len(answeredAt) == 0
		}
		if !right {
			return fmt.Errorf("request %q is in the entries %v, and got the receipt %v", text, answeredAt, receipt)
		}
	}
	return nil
}
